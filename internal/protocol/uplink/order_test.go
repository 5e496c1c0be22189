package uplink

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

func TestAReportThatCountsOnAnotherHistoryWaitsForItsSender(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		r := newRig(t, 0)
		if r.hear(r.pieceOf(heading{ID: 2, premise: premise{Epoch: 7, Updates: 5}, Urgent: urgent}, packet.Label{})); len(r.offers) > 0 {
			t.Fatal("it passed one that a branch has")
		}
		r.hear(r.pieceOf(heading{ID: 2, Urgent: urgent, Asks: true}, packet.Label{}))
		if r.Wake(reviewGap); len(r.offers) != 1 {
			t.Fatalf("%+v", r.offers)
		}
	}
}

func TestAnEarlierRunsReportNeverFollowsALaterRuns(t *testing.T) {
	r := newRig(t, 0)
	take := func(id ID, run uint32) (change renumbering) {
		decode(r.gate.take(0, r.notary.open(r.pieceOf(heading{ID: id, premise: premise{Run: run}}, packet.Label{}))).detail, &change)
		return change
	}
	take(1, 900)
	second, third := take(2, 50), take(3, 7000)
	take(3, third.To)
	take(2, second.To)
	take(4, 900)
	if len(r.offers) != 2 || r.offers[1].Publisher != r.gate.order[0].publisher(3) {
		t.Fatalf("%+v", r.offers)
	}
}

func TestStrandedReportsGoAgainInTheOrderOfSending(t *testing.T) {
	r := newRig(t, 2)
	for range 3 {
		if err := r.send(Report{}); err != nil {
			t.Fatal(err)
		}
	}
	sent := slices.Clone(r.custody.queues[0].reports)
	r.custody.accept(0, sent[2], ledger.Cursor{Seq: 3}, false)
	r.custody.accept(0, sent[1], ledger.Cursor{Seq: 2}, false)
	if r.Wake(0); !slices.Equal(r.custody.queues[0].reports, sent) {
		t.Error("their order has changed")
	}
}

func TestTheLongestReportsFitTheirPieces(t *testing.T) {
	room := (&notary{Config: &Config{Identity: &site.Identity{Certificate: make([]byte, math.MaxUint8)}}}).room()
	if label := 2 * packet.MaxSubject; room*mostPieces < packet.MaxUpdate+label || room*mostUrgentPieces < MaxUrgent+label {
		t.Errorf("a piece has room for %d bytes", room)
	}
}

// loggedStream has some of the first tablet's reports, and cannot tell of others.
type loggedStream struct {
	*rig
	logged, doubted map[ledger.PublisherID]bool
}

func (r *rig) withLog() loggedStream {
	s := loggedStream{r, map[ledger.PublisherID]bool{}, map[ledger.PublisherID]bool{}}
	r.config.Stream = s
	return s
}

func (s loggedStream) of(id ID, urgent bool) ledger.PublisherID {
	return publisherOf(s.members[1].SignKey, name{lane{s.members[1].ID, urgent}, id})
}

func (s loggedStream) UpdateAt(uint64) (ledger.Update, bool) { return ledger.Update{}, true }

func (s loggedStream) Locate(_ time.Duration, p ledger.PublisherID) (ledger.Cursor, bool) {
	return ledger.Cursor{Seq: 1}, s.logged[p]
}

func (s loggedStream) Offer(now time.Duration, offer ledger.Offer) {
	if s.doubted[offer.Publisher] {
		offer.Done(now, ledger.Outcome{Untaken: true, RetryAfter: time.Second})
	} else {
		s.rig.Offer(now, offer)
	}
}

func TestARetryThatIsInTheLogVouchesForNoReportBeforeIt(t *testing.T) {
	r := newRig(t, 0)
	s := r.withLog()
	s.logged[s.of(2, false)] = true
	r.hear(r.pieceOf(heading{ID: 2, premise: premise{After: 1}, Asks: true}, packet.Label{}))
	if r.hear(r.pieceOf(heading{ID: 3, premise: premise{After: 2}}, packet.Label{})); len(r.offers) > 0 {
		t.Error("the third passed the first")
	}
}

func TestAnUrgentReportFollowsOnlyTheVeryTryThatItNames(t *testing.T) {
	for sent, want := range map[time.Time]int{{}: 1, time.UnixMilli(1): 0} {
		r := newRig(t, 0)
		s := r.withLog()
		s.logged[s.of(2, true)] = true
		if r.hear(r.pieceOf(heading{ID: 3, premise: premise{After: 2, Updates: stampOf(sent)}, Urgent: true}, packet.Label{})); len(r.offers) != want {
			t.Errorf("after a try of %v, the post offered %d", sent, len(r.offers))
		}
	}
}

func TestAQuestionFindsAWaitingReportThatARescueHasPublished(t *testing.T) {
	r := newRig(t, 0)
	s, question := r.withLog(), r.notary.open(r.pieceOf(heading{ID: 2, premise: premise{After: 1}, Asks: true}, packet.Label{}))
	r.gate.take(0, question)
	s.logged[s.of(2, false)] = true
	if got := r.gate.take(0, question); got.Standing != published {
		t.Errorf("%+v", got)
	}
}

func TestAnSOSPassesReportsThatStayInDoubt(t *testing.T) {
	r := newRig(t, 0)
	s := r.withLog()
	s.doubted[s.of(1, true)], s.doubted[s.of(2, true)] = true, true
	for id := range ID(3) {
		r.hear(r.pieceOf(heading{ID: id + 1, premise: premise{After: id}, Urgent: true}, packet.Label{}))
	}
	now := time.Duration(0)
	for ; len(r.offers) == 0 && now < abandoned; now += reviewGap {
		r.Wake(now)
	}
	if now < orphanPatience || now > orphanPatience+2*time.Second {
		t.Errorf("it waited for %v", now)
	}
}

func TestAQuestionKeepsTheReportsBehindItAtThePost(t *testing.T) {
	r := newRig(t, 0)
	r.hear(r.pieceOf(heading{ID: 3, Turn: 3, premise: premise{After: 2}}, packet.Label{}))
	r.gate.take(abandoned, r.notary.open(r.pieceOf(heading{ID: 2, Turn: 2, premise: premise{After: 1}, Asks: true}, packet.Label{})))
	if r.Wake(abandoned + time.Second); r.gate.pieces != 2 {
		t.Errorf("it holds %d of 2", r.gate.pieces)
	}
}
