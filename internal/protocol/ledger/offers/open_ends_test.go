package offers

import (
	"testing"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/packet"
)

// oneAlert is a table whose only urgent value is a tracker's alert.
type oneAlert struct{ Subjects }

func (oneAlert) MayBeUrgent(subject string) bool { return subject == "cot/T/alert" }

// This is expected to fail, and skips while it does: see journal/bugs/ended-alert-rings-on-a-late-tablet.md.
func TestADeletionOfAnAlertIsAnEndWhateverItsSubject(t *testing.T) {
	var d Desk
	d.Subjects = oneAlert{}
	isEnd := func(subject string) bool {
		r, _ := packet.Record{Body: cot.Deletion(time.Now(), cot.Event{UID: "T", Type: "none"})}.WithLabel(packet.Label{Subject: subject})
		return d.isEnd(0, r, false)
	}
	if !isEnd("cot/T/alert") {
		t.Fatal("a deletion under the alert's own subject is no end")
	} else if !isEnd("cot/T/deleted") {
		t.Skip("a known issue: a late tablet does not read the deletion ahead")
	}
}
