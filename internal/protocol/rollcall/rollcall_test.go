package rollcall

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// stream is as much of a ledger as calls and receipts need.
type stream struct {
	Stream
	epoch   uint64
	post    *site.Identity
	revoked site.ID
	stolen  bool
	clock   time.Time
}

func (s *stream) TimeOfDay() time.Time { return s.clock }

func (s *stream) OtherNames(time.Duration, uint64) []ledger.Name { return nil }

func (s *stream) HonestKey(packet.Term) ed25519.PublicKey {
	if s.stolen {
		return nil
	}
	return s.post.SignKey
}

func (s *stream) TermID() packet.Term       { return packet.Term{Count: 1, Nonce: s.epoch} }
func (s *stream) Epoch() uint64             { return s.epoch }
func (s *stream) Quiet() (from, to uint64)  { return 0, 0 }
func (s *stream) Shuns(m *site.Member) bool { return m.ID == s.revoked }
func (s *stream) PostKeys() (ed25519.PublicKey, ed25519.PrivateKey) {
	return s.post.SignKey, s.post.SignSecret
}

// rig is a post that has asked question 1. Its roster lacks tablet 4, and tablet 3 is revoked.
type rig struct {
	nodes  []*Config
	stream *stream
	caller *caller
	roll   *roll
	signed []byte
}

func newRig(t testing.TB) *rig {
	t.Helper()
	members, err := site.Generate(rand.NewChaCha8([32]byte{}), []string{site.PostName, "a", "b", "c", "d"})
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{stream: &stream{epoch: 1, post: members[0], revoked: 3}}
	for _, m := range members {
		r.nodes = append(r.nodes, &Config{Identity: m, FS: vfs.NewSim(0), Disk: instantDisk{}, Verify: ed25519.Verify, Stream: r.stream, Roster: func() []site.Member { return members[0].Roster[:4] },
			Unlisted: func() []site.ID { return nil }})
	}
	r.caller = newCaller(r.nodes[0], &shelf{Config: r.nodes[0], byOrder: map[ledger.Name][]*shelved{}}, &relay{Config: r.nodes[0]})
	r.caller.noteNewest(0, ledger.Order{Update: ledger.Update{Cursor: ledger.Cursor{Seq: 7}, Name: ledger.Name{7}}, To: 1})
	r.roll, r.signed = r.caller.newest[0], r.caller.wake(leastGap)
	return r
}

// acknowledgement is made with one tablet's secrets, and claims a number and a certificate.
func (r *rig) acknowledgement(maker, number, certified site.ID) receipt {
	c := r.nodes[maker]
	one, _ := c.sealReceipt(c.sharedKey(r.stream.post.LinkKey),
		receipt{tablet: number, certificate: r.nodes[certified].Identity.Certificate, answers: appendAnswer(nil, answer{number: 1, state: Acknowledged})})
	return one
}

// listed first lets the post save what it has heard.
func (r *rig) listed() (ids []site.ID) {
	r.caller.recorder.wake(r.caller.recorder.startedAt + recordGap)
	roll := r.caller.show(0, r.roll, r.caller.members())
	for i, tablet := range roll.Tablets {
		if roll.States[i] != Missing {
			ids = append(ids, tablet.ID)
		}
	}
	return ids
}

func TestATabletAcknowledgesOnlyForItself(t *testing.T) {
	for name, c := range map[string]struct {
		maker, number, certified site.ID
		epoch                    uint64
		want                     []site.ID
	}{
		"its own":                    {1, 1, 1, 1, []site.ID{1}},
		"newer than the roster":      {4, 4, 4, 1, []site.ID{4}},
		"for another":                {1, 2, 1, 1, nil},
		"for a newer one":            {1, 4, 1, 1, nil},
		"with that one's credential": {1, 4, 4, 1, nil},
		"revoked":                    {3, 3, 3, 1, nil},
		"from another term":          {1, 1, 1, 2, nil},
	} {
		r := newRig(t)
		one := r.acknowledgement(c.maker, c.number, c.certified)
		r.stream.epoch = c.epoch
		if _, confirmed := r.caller.take(one); !slices.Equal(r.listed(), c.want) || confirmed != (c.want != nil) {
			t.Errorf("%s: confirmed is %v, and the post lists %v", name, confirmed, r.listed())
		}
	}
}

func TestOnlyThePostCalls(t *testing.T) {
	r := newRig(t)
	made, _ := readCall(r.signed)
	if !r.nodes[2].signedByPost(r.signed) || r.nodes[2].signedByPost(r.nodes[1].signCall(r.nodes[1].Identity.SignSecret, made)) {
		t.Error("a tablet cannot tell whose a call is")
	}
}

func TestTheLongestCallFitsInAMessage(t *testing.T) {
	const far = 1 << 48
	r := newRig(t)
	q := question{far, ledger.Name{}, far, far, 2 * far}
	if signed := r.nodes[0].signCall(r.stream.post.SignSecret, call{questions: slices.Repeat([]question{q}, mostQuestions)}); len(signed) > control.MaxMessage {
		t.Errorf("it has %d bytes", len(signed))
	}
}

func TestManyOrdersDoNotPushAnAcknowledgementOutOfTheBook(t *testing.T) {
	var b book
	b.add(entryAt(1, Acknowledged))
	for seq := range uint64(10 * mostKept) {
		b.add(entryAt(seq+1, Received))
	}
	if len(b.entries) > 2*mostKept || b.state(nameAt(1)) != Acknowledged || b.state(nameAt(9*mostKept+1)) != Received {
		t.Errorf("it has %d entries, from %+v", len(b.entries), b.entries[0])
	}
}

func TestANeighbourThatFloodsLeavesRoomForAnother(t *testing.T) {
	r, via := newRig(t), new(relay)
	for number := range uint64(2 * mostQueued) {
		junk, _ := r.nodes[1].sealReceipt(nil, receipt{tablet: 2, answers: appendAnswer(nil, answer{number: number, state: Received})})
		via.enqueue(0, 0, junk)
	}
	via.enqueue(0, 1, r.acknowledgement(2, 2, 2))
	for one := range readReceipts(via.fillBatch()[1:]) {
		r.caller.take(one)
	}
	if len(via.queued) > mostQueued || len(r.listed()) != 1 {
		t.Errorf("%d wait, and after the first batch the post lists %v", len(via.queued), r.listed())
	}
}

func FuzzMessages(f *testing.F) {
	r := newRig(f)
	f.Add(r.signed)
	f.Add(r.acknowledgement(1, 2, 2).raw)
	f.Fuzz(func(t *testing.T, message []byte) {
		if _, sound := readCall(message); sound && r.nodes[1].signedByPost(message) && !slices.Equal(message, r.signed) {
			t.Error("a changed call passes for the post's")
		}
		for one := range readReceipts(message) {
			if _, sound := r.caller.take(one); sound {
				t.Error("a forged receipt is confirmed")
			}
		}
	})
}

func TestARevokedMemberGivesUpItsNumber(t *testing.T) {
	r := newRig(t)
	r.caller.senders[4] = sender{Member: r.nodes[3].Identity.Member, key: []byte{1}}
	if r.caller.take(r.acknowledgement(4, 4, 4)); !slices.Equal(r.listed(), []site.ID{4}) {
		t.Errorf("the post lists %v", r.listed())
	}
}

// mendedStream has one order, in a packet that cannot be read at first.
type mendedStream struct {
	*stream
	mended, isLost bool
}

func (*mendedStream) Quiet() (from, to uint64) { return 9, 9 }
func (*mendedStream) Leads() bool              { return true }

func (s *mendedStream) OrdersIn(uint64) ([]ledger.Order, uint64, bool, bool) {
	if !s.mended {
		return nil, 0, s.isLost, s.isLost
	}
	return []ledger.Order{{Update: ledger.Update{Cursor: ledger.Cursor{Seq: 9}}, To: 9}}, 0, true, false
}

func TestThePostComesBackToAPacketThatItCouldNotRead(t *testing.T) {
	r := newRig(t)
	log := &mendedStream{stream: r.stream}
	r.caller.Stream = log
	r.caller.wake(leastGap)
	log.mended = true
	if r.caller.wake(r.caller.deadline()); len(r.caller.newest) != 2 {
		t.Error("it has not found the order")
	}
}

func TestThePostKnowsWhileAHoleMayHideOrdersAndFindsThemOnceItIsFilled(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		r := newRig(t)
		log := &mendedStream{stream: r.stream, isLost: isLost}
		r.caller.Stream = log
		call := &RollCall{caller: r.caller, config: Config{Stream: log}}
		for turn := range 3 {
			log.mended = turn == 2
			call.SearchAgain()
			r.caller.wake(leastGap + time.Duration(turn)*searchRetry)
			if call.MayLackOrders() == log.mended || len(r.caller.newest) == 2 != log.mended {
				t.Errorf("lost %v, turn %d: it lists %d orders, and may lack some: %v", isLost, turn, len(r.caller.newest), call.MayLackOrders())
			}
		}
	}
}

func TestAReceiptCountsForNoOtherMemberWithItsNumber(t *testing.T) {
	for name, revoked := range map[string]site.ID{"beside the post's": 3, "beside a revoked member's": 2} {
		r := newRig(t)
		for _, tablet := range r.nodes[1:3] {
			r.caller.recorder.record(entryOf(r.roll.order.Update), &tablet.Identity.Member)
		}
		if r.caller.wake(recordGap); !slices.Equal(r.listed(), []site.ID{1, 2}) {
			t.Fatalf("%s: at first the post lists %v", name, r.listed())
		}
		roster := slices.Clone(r.caller.Roster())
		roster[1].LinkKey, r.stream.revoked = r.nodes[4].Identity.LinkKey, revoked
		if r.caller.Roster = func() []site.Member { return roster }; slices.Contains(r.listed(), 1) {
			t.Errorf("%s: a member that never ran is listed", name)
		}
	}
}

func TestAnEarlierPostsReceiptDoesNotShowThatACrewHasNotAcknowledged(t *testing.T) {
	r := newRig(t)
	for _, tablet := range r.nodes[1:3] {
		r.caller.recorder.record(entryOf(r.roll.order.Update), &tablet.Identity.Member)
	}
	r.caller.wake(recordGap)
	for _, tablet := range r.nodes[1:3] {
		if !r.caller.show(2*gatherTime, r.roll, r.caller.members()).Gathering {
			t.Errorf("the list is called complete before %q has answered this post", tablet.Identity.Name)
		}
		one, _ := tablet.sealReceipt(tablet.sharedKey(r.stream.post.LinkKey), receipt{tablet: tablet.Identity.ID, answers: appendAnswer(nil, answer{number: 1, state: Received})})
		r.caller.take(one)
	}
	if !r.caller.show(2*gatherTime, r.roll, r.caller.members()).Gathering {
		t.Error("the list is called complete before the tablets' neighbours could hand over their words")
	}
	if made, _ := readCall(r.caller.wake(3 * gatherTime)); !made.wantsWords {
		t.Error("the post does not ask for those")
	}
	if r.caller.show(3*gatherTime, r.roll, r.caller.members()).Gathering {
		t.Error("all have answered, and it still gathers")
	}
}
