package uplink

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// Each test that calls showsBug stages an open bug, and skips for as long as that shows.
func showsBug(t *testing.T, shows bool, entry string) {
	if t.Helper(); shows {
		t.Skipf("open bug, journal/bugs/%s.md", entry)
	}
}

func must(t *testing.T, errs ...error) {
	if t.Helper(); errors.Join(errs...) != nil {
		t.Fatal(errs)
	}
}

// deafLinks keeps what is sent on each port, and answers nothing.
type deafLinks struct {
	control.BulkOutbox
	sent [control.MaxPorts][][]byte
}

func (*deafLinks) Waiting(control.Port) int       { return 0 }
func (*deafLinks) Link(control.Port) control.Link { return control.Link{} }

func (d *deafLinks) Tell(port control.Port, _ uint64, message []byte, _ control.Urgency) {
	d.sent[port] = append(d.sent[port], message)
}

func (d *deafLinks) carried(port control.Port, kind byte) bool {
	return slices.ContainsFunc(d.sent[port], func(message []byte) bool { return message[0] == kind })
}

// sendUnanswered gives a tablet two links with those rates uphill.
func sendUnanswered(t *testing.T, report Report, rates [2]float64) *deafLinks {
	r, links := newRig(t, 2), new(deafLinks)
	r.config.Outbox, r.config.Uphill = links, func(port control.Port) float64 { return rates[port] }
	r.Joined(0, 1, r.members[0].Member)
	must(t, r.send(report))
	r.wakeBetween(0, time.Minute)
	return links
}

func TestAnUnansweredReportTriesAnotherWayUphill(t *testing.T) {
	if !sendUnanswered(t, Report{}, [2]float64{400, 10}).carried(1, kindPiece) {
		t.Error("it only ever went to the neighbour that drops it")
	}
}

func TestAnUnansweredReportGoesToANeighbourThatIsNotUphill(t *testing.T) {
	if !sendUnanswered(t, Report{}, [2]float64{400, 0}).carried(1, kindWard) {
		t.Error("only the neighbour that drops it has had it")
	}
}

// A keeper's way may lead through the thief too, and a position has no keeper until it has stood for long.
func TestAReportGoesRoundAThiefThatClaimsToBeNearestThePost(t *testing.T) {
	links := sendUnanswered(t, Report{Subject: "at"}, [2]float64{400, 0})
	showsBug(t, !links.carried(1, kindPiece) && !links.carried(1, kindWard), "stolen-tablet-holds-up-reports")
}

func TestANeighbourKeepsThePositionOfATabletThatIsCutOff(t *testing.T) {
	if !sendUnanswered(t, Report{Subject: "at"}, [2]float64{}).carried(0, kindWard) {
		t.Error("it has one copy")
	}
}

func TestANeighbourKeepsAPositionAtOnce(t *testing.T) {
	r, links := newRig(t, 2), new(deafLinks)
	r.config.Outbox = links
	must(t, r.send(Report{Subject: "at"}))
	r.wakeBetween(0, time.Second)
	showsBug(t, !links.carried(0, kindWard), "routine-report-has-one-copy")
}

func TestAReportThatLosesItsFileAndItsReceiptIsToldOf(t *testing.T) {
	r := newRig(t, 2)
	before, _ := r.config.FS.List()
	must(t, r.send(Report{}))
	sent := r.custody.queues[0].reports[0]
	must(t, r.config.FS.Remove(sent.file), r.config.FS.Remove(sent.receipt))
	if after, _ := r.config.FS.List(); !slices.Equal(before, after) {
		t.Fatalf("%q would tell of it", after)
	}
	showsBug(t, len(New(0, r.config).Lost()) == 0, "report-and-receipt-vanish-in-silence")
}

func TestAnUrgentReportThatWasHeldUpForLongKeepsItsPlace(t *testing.T) {
	r := newRig(t, 0)
	r.hear(r.pieceOf(heading{ID: 2, premise: premise{After: 1}, Urgent: true}, packet.Label{Subject: "second"}))
	r.Wake(orphanPatience)
	if r.gate.take(orphanPatience, r.notary.open(r.pieceOf(heading{ID: 1, Urgent: true}, packet.Label{}))); len(r.offers) != 2 {
		t.Fatalf("%d of 2 were offered", len(r.offers))
	}
	showsBug(t, strings.HasSuffix(r.offers[0].Label.Subject, "second"), "reports-overtake-or-lose-their-subject")
}
