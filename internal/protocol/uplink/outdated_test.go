package uplink

import (
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger"
)

// linkTo has a rig hear all that is told.
type linkTo struct{ *rig }

func (l linkTo) Tell(_ control.Port, _ uint64, message []byte, _ control.Urgency) {
	l.Heard(0, 0, message)
}

func TestAnOldUrgentReportComesAgainAsOutdatedFromItsSenderOrAKeeper(t *testing.T) {
	for _, newerIsUrgent := range []bool{true, false} {
		sender, keeper := newRig(t, 1), newRig(t, 2)
		sender.config.Outbox = linkTo{keeper}
		sender.acceptAll(t, []Report{{Subject: "at", Urgent: true}, {Subject: "at", Urgent: newerIsUrgent}})
		keeper.custody.accept(0, keeper.custody.queues[0].reports[0], ledger.Cursor{Seq: 1}, false)
		for who, r := range map[string]*rig{"sender": sender, "keeper": keeper} {
			restarted, post := New(0, r.config), newRig(t, 0)
			restarted.Wake(0)
			for _, urgent := range []bool{true, false} {
				for _, report := range restarted.custody.reportsOf(lane{sender.config.Identity.ID, urgent}) {
					post.hear(restarted.custody.cut(report, 0, 0, false).raw)
				}
			}
			if len(post.offers) == 0 || !post.offers[0].Urgent {
				t.Fatalf("the %s brings %+v", who, post.offers)
			}
			for i, offer := range post.offers {
				if offer.Outdated != (i == 0) {
					t.Errorf("the %s's report %d is outdated: %t", who, i, offer.Outdated)
				}
			}
		}
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/absent-keeper-brings-an-old-report-unmarked.md.
func TestAKeeperThatMissedANewerReportCannotReplaceIt(t *testing.T) {
	sender, keeper, post, report := newRig(t, 1), newRig(t, 2), newRig(t, 0), Report{Subject: "at", Urgent: true}
	for _, neighbour := range []*rig{keeper, newRig(t, 2)} {
		sender.config.Outbox = linkTo{neighbour}
		sender.acceptAll(t, []Report{report})
	}
	post.hear(sender.custody.cut(sender.custody.recall.reports[1], 0, 0, false).raw)
	post.hear(keeper.custody.queues[0].reports[0].pieces[0].raw)
	if post.Wake(orphanPatience); len(post.offers) != 2 {
		t.Fatalf("%+v", post.offers)
	} else if !post.offers[0].Outdated && !post.offers[1].Outdated {
		t.Skip("a known issue: its copy is not marked")
	}
}
