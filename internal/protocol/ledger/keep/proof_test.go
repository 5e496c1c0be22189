package keep

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

func (c *camp) readable(segment uint32) bool {
	return slices.ContainsFunc(c.members, func(m *member) bool { return slices.Contains(m.held, segment) && !slices.Contains(m.rotten, segment) })
}

func TestNothingIsShedForCopiesThatTheirHoldersCannotRead(t *testing.T) {
	for seed := range uint64(60) {
		c := newCamp(seed, slices.Repeat([]uint32{8}, 2+int(seed%4))...)
		c.lag = int(seed % 5)
		c.grow(7, time.Second)
		c.members[0].away = seed%3 == 0
		for _, id := range c.random.Perm(len(c.members))[:2] {
			c.members[id].rotten = []uint32{1, 3}
		}
		for range 200 {
			c.members[1+c.random.IntN(len(c.members)-1)].room = Recent
			if c.run(tick); !c.readable(1) || !c.readable(3) {
				t.Fatalf("seed %d: the last good copy is gone", seed)
			}
		}
	}
}

func TestAFarTabletGetsLeaveToShed(t *testing.T) {
	c := newCamp(1, 8)
	c.distance = 20
	c.grow(4, time.Second)
	c.members[1].room = Recent
	if c.run(30 * time.Second); len(c.members[1].held) != Recent {
		t.Errorf("it still holds %v", c.members[1].held)
	}
}

func TestOneTabletsLiesMakeNobodyShed(t *testing.T) {
	c := newCamp(1, 8, 8)
	c.grow(7, time.Second)
	honest, thief := c.members[1], c.members[2]
	c.members[0].away, thief.rotten = true, thief.held
	c.run(30 * time.Second)
	honest.room = Recent
	all := encodeRuns(store.Spans{{To: 6 * segmentPackets}}, segmentPackets, runsRoom)
	for range 300 {
		thief.away = true
		for _, claim := range []message.Holding{{ID: 0, Room: Unlimited}, {ID: 2, Room: Unlimited}, {ID: 7, Room: 50}, {ID: 8, Room: 50}} {
			claim.Epoch, claim.Round, claim.Old = 1, honest.round, 6
			thief.flood(0, thief.Sign(claim, all))
			for segment := range uint32(6) {
				thief.flood(0, thief.Sign(message.Proof{Epoch: 1, ID: claim.ID, Round: honest.round, Segment: segment}, append([]byte{0, 0}, all...)))
			}
		}
		c.run(tick)
	}
	if len(honest.held) != 8 || !honest.stuck {
		t.Errorf("it holds %v", honest.held)
	}
}

func TestWithThePostAwayAnyTwoOtherDisksAreEnough(t *testing.T) {
	for _, rooms := range [][]uint32{{8, Unlimited}, {8, Unlimited, 9}, {8, 9, 9}} {
		c := newCamp(1, rooms...)
		c.grow(7, time.Second)
		c.members[0].away, c.members[1].room = true, Recent
		if c.run(10 * time.Second); (len(c.members[1].held) == Recent) != (len(rooms) > 2) {
			t.Errorf("beside %v it holds %v", rooms[1:], c.members[1].held)
		}
	}
}

func TestACopyMustHaveWhatThisNodeMayYetReadOrCouldMend(t *testing.T) {
	k := New(1, segmentPackets, nil)
	allBut := func(from, to uint64) store.Spans { return store.Spans{{To: from}, {From: to, To: segmentPackets}} }
	for _, c := range []struct {
		other, doubtful store.Spans
		replaces        bool
	}{
		{other: allBut(70, 71), replaces: true},
		{other: allBut(70, 71), doubtful: store.Spans{{From: 70, To: 71}}},
		{other: allBut(90, 91)},
	} {
		k.describe(Self{Epoch: 1, Room: Recent, Head: 8, Held: allBut(70, 128), Present: allBut(70, 71), Doubtful: c.doubtful})
		if k.replaces(c.other, 0) != c.replaces {
			t.Errorf("%+v", c)
		}
	}
}

func TestATabletThatKeepsSheddingIsNotStuck(t *testing.T) {
	c := newCamp(1, 3)
	c.distance = 3
	for range 100 {
		if c.grow(1, 3*tick); c.members[1].stuck {
			t.Fatalf("at %v it stops storing, with %v", c.now, c.members[1].held)
		}
	}
}

// outlastsOthersRot has every member but the last lose a segment unawares, and reports whether that one then keeps it.
func outlastsOthersRot(tablets int) bool {
	c := newCamp(1, slices.Repeat([]uint32{8}, tablets)...)
	c.grow(7, time.Second)
	for _, m := range c.members[:tablets] {
		m.rotten = []uint32{1}
	}
	c.members[tablets].room = Recent
	c.run(time.Minute)
	return c.readable(1)
}

func TestTheLastGoodCopyIsKeptThoughEightOtherDisksClaimTheirs(t *testing.T) {
	for tablets := 1; tablets <= 8; tablets++ {
		if !outlastsOthersRot(tablets) {
			t.Errorf("with %d tablets it is gone", tablets)
		}
	}
}

func TestTheLastGoodCopyIsKeptHoweverManyDisksClaimTheirs(t *testing.T) {
	for _, tablets := range []int{9, 12, 30, 70} {
		if !outlastsOthersRot(tablets) {
			t.Errorf("with %d tablets it is gone", tablets)
		}
	}
}

// provenButWaiting has a tablet hear the post's proof of its only old segment, and leaves it unable to shed.
func provenButWaiting(t *testing.T) (c *camp, post, tablet *member) {
	c = newCamp(1, Recent+1)
	c.grow(Recent, time.Second)
	post, tablet = c.members[0], c.members[1]
	tablet.room = Recent
	for ; post.reads == 0; c.run(tick) {
		if c.now > time.Minute {
			t.Fatal("the post was not challenged")
		}
	}
	tablet.readOnly = true
	if c.run(tick); len(tablet.proven) == 0 || !slices.Contains(tablet.held, 0) {
		t.Fatalf("it holds %v, with the proofs %v", tablet.held, tablet.proven)
	}
	return c, post, tablet
}

func TestAProofThatHasWaitedIsAskedForAgain(t *testing.T) {
	for _, fate := range []string{"whole", "rotten", "rotten and away"} {
		c, post, tablet := provenButWaiting(t)
		if post.away = fate == "rotten and away"; fate != "whole" {
			post.rotten = []uint32{0}
		}
		c.run(time.Second)
		tablet.readOnly = false
		if c.run(time.Second); slices.Contains(tablet.held, 0) == (fate == "whole") {
			t.Errorf("the post's copy is %s, and the tablet holds %v", fate, tablet.held)
		}
	}
}

func TestAProofThatLayInAPausedTabletsSocketDoesNotCount(t *testing.T) {
	c, post, tablet := provenButWaiting(t)
	post.rotten = []uint32{0}
	c.now += 6 * time.Second
	for held, proof := range tablet.proven { // it is read only now
		proof.at = c.now
		tablet.proven[held] = proof
	}
	tablet.readOnly = false
	if c.run(time.Minute); !c.readable(0) {
		t.Error("the last copy is gone")
	}
}

func TestAProofIsVoidOnceItsMemberHasSaidThatTheCopyIsGone(t *testing.T) {
	c, post, tablet := provenButWaiting(t)
	post.held = post.held[1:]
	c.run(5 * tick)
	tablet.readOnly = false
	if c.run(time.Minute); !c.readable(0) {
		t.Error("the last copy is gone")
	}
}

func TestThePostsWordOfABranchIsAskedForAgainOnceItHasWaited(t *testing.T) {
	c := newCamp(1, 8)
	c.grow(1, time.Second)
	post, tablet := c.members[0], c.members[1]
	var branch packet.Term
	postAnswers := func() {
		custody := message.Custody{Epoch: 1, Branch: branch, Round: tablet.round}
		tablet.HearOfHandover(c.now, post.Sign(custody, encodeRuns(nil, segmentPackets, runsRoom)), nil, func(uint64) {})
	}
	tablet.HandOver(c.now, branch, 0)
	postAnswers()
	c.run(challengeGap)
	if _, answered := tablet.HandOver(c.now, branch, 0); answered {
		t.Fatal("it goes by an old answer")
	}
	postAnswers()
	if _, answered := tablet.HandOver(c.now, branch, 0); !answered {
		t.Error("it does not go by a new answer")
	}
}
