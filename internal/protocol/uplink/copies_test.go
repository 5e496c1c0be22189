package uplink

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// keepFor links a tablet that is cut off to a keeper for a minute.
func keepFor(tablet, keeper *rig, loses func(piece int) bool) {
	pieces := 0
	out, back := new(deafLinks), new(deafLinks)
	tablet.config.Outbox, keeper.config.Outbox = out, back
	tablet.Joined(0, 0, keeper.config.Identity.Member)
	keeper.Joined(0, 0, tablet.config.Identity.Member)
	for now := time.Duration(0); now < time.Minute; now += reviewGap {
		tablet.Wake(now)
		for _, message := range out.sent[0] {
			if pieces++; !loses(pieces) {
				keeper.Heard(now, 0, message)
			}
		}
		keeper.Wake(now)
		for _, message := range back.sent[0] {
			tablet.Heard(now, 0, message)
		}
		out.sent[0], back.sent[0] = nil, nil
	}
}

func (r *rig) keptOf(sender *rig) (counts []int) {
	for _, report := range New(0, r.config).custody.reportsOf(lane{Sender: sender.config.Identity.ID}) {
		counts = append(counts, report.count)
	}
	return counts
}

func TestAKeeperSavesRoutineReportsInOrderThoughItDropsAPiece(t *testing.T) {
	tablet, keeper := newRig(t, 1), newRig(t, 2)
	must(t, tablet.send(Report{Body: make([]byte, 2000)}), tablet.send(Report{}))
	if keepFor(tablet, keeper, func(piece int) bool { return piece == 2 }); !slices.Equal(keeper.keptOf(tablet), []int{3, 1}) {
		t.Errorf("it has reports of %v pieces", keeper.keptOf(tablet))
	}
}

func TestAKeeperWithNoRoomForAReportGetsNoneBehindIt(t *testing.T) {
	tablet, keeper := newRig(t, 1), newRig(t, 2)
	keeper.config.Quota = 1 << 20
	must(t, tablet.send(Report{}), tablet.send(Report{Body: make([]byte, packet.MaxValue)}), tablet.send(Report{}))
	if keepFor(tablet, keeper, func(int) bool { return false }); !slices.Equal(keeper.keptOf(tablet), []int{1}) {
		t.Errorf("it has reports of %v pieces", keeper.keptOf(tablet))
	}
}

// beside runs a tablet that is cut off, with a neighbour that saves all it gets, and returns how many reports that got.
func (r *rig) beside(from, to time.Duration) int {
	links, given := new(deafLinks), map[ID]bool{}
	r.config.Outbox = links
	r.Joined(from, 0, r.members[1].Member)
	for now := from; now < to; now += reviewGap {
		r.Wake(now)
		for _, message := range slices.Clone(links.sent[0]) {
			if message[0] == kindWard {
				id := r.notary.open(message[1:]).ID
				given[id] = true
				r.Heard(now, 0, append([]byte{kindKeeping}, encode(keeping{id, true})...))
			}
		}
		links.sent[0] = nil
	}
	return len(given)
}

func TestReportsOnSeveralSubjectsSettleSideBySide(t *testing.T) {
	for _, c := range []struct {
		from, to time.Duration
		want     int
	}{
		{0, settleTime, 0},
		{0, settleTime + 5*time.Second, 7},
		{time.Hour, time.Hour + time.Second, 0},
		{time.Hour, time.Hour + 10*time.Second, 7},
	} {
		r := newRig(t, 2)
		for i := range 6 {
			must(t, r.send(Report{Subject: fmt.Sprint("house-", i)}))
		}
		must(t, r.send(Report{}))
		if got := r.beside(c.from, c.to); got != c.want {
			t.Errorf("%+v: the neighbour has %d", c, got)
		}
	}
}

func TestAShortTrailOfKeyedPositionsSettlesWithItsLast(t *testing.T) {
	for trail, want := range map[int]int{10: 11, mostCarried + 1: 0} {
		r := newRig(t, 2)
		for i := range trail {
			must(t, r.send(position(fmt.Sprint(i))))
		}
		must(t, r.send(Report{}))
		if early, got := r.beside(time.Hour, time.Hour+settleTime), r.beside(2*time.Hour, 2*time.Hour+time.Minute); early > 0 || got != want {
			t.Errorf("of %d positions and a note, a passing neighbour has %d, and one that stays has %d", trail, early, got)
		}
	}
}

func TestAKeptReportThatAskedTooEarlyAsksAgainOnceTheOneBeforeIsAccepted(t *testing.T) {
	keeper := newRig(t, 2)
	for id := range ID(3) {
		raw := keeper.pieceOf(heading{ID: id + 1, Turn: uint32(id), premise: premise{After: id}, Purpose: ofKept, Asks: true}, packet.Label{})
		keeper.Heard(0, 0, append([]byte{kindWard}, raw...))
	}
	c, of := &keeper.custody, lane{Sender: keeper.members[1].ID}
	for id := range ID(3) {
		c.send(time.Minute, &keeper.relay, true)
		c.answered(time.Minute, answer{verdict: verdict{Name: name{of, id + 1}, Standing: doubted}})
	}
	asked := len(keeper.relay.queues[of])
	c.answered(time.Minute, answer{verdict: verdict{Name: name{of, 1}, Standing: published}})
	c.send(time.Minute, &keeper.relay, true)
	if again := len(keeper.relay.queues[of]) - asked; asked != 3 || again != 1 {
		t.Errorf("%d of 3 asked, and then %d", asked, again)
	}
}

func TestAKeptReportIsNotCalledStuckWhileThePostConfirmsTheOneBefore(t *testing.T) {
	post := newRig(t, 0)
	post.doubt = errors.New("the post is waiting for two other nodes")
	p := post.notary.open(post.pieceOf(heading{ID: 2, premise: premise{After: 1}, Purpose: ofKept, Asks: true}, packet.Label{}))
	a := post.gate.take(0, p)
	if post.Wake(time.Second); a.Standing != held || len(post.offers) > 0 {
		t.Fatalf("it stands as %d, and %d are offered", a.Standing, len(post.offers))
	}
	post.logged = map[ledger.PublisherID]ledger.Cursor{publisherOf(p.sender.SignKey, name{p.name().Lane, 1}): {Seq: 1}}
	if post.Wake(2 * time.Second); len(post.offers) != 1 {
		t.Errorf("%d are offered in its turn", len(post.offers))
	}
}
