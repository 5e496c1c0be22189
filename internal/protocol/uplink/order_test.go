package uplink

import (
	"math"
	"slices"
	"testing"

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
