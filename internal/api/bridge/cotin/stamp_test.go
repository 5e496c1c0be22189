package cotin

import (
	"bytes"
	"testing"
	"time"

	"tidecast/internal/api/cot"
	"tidecast/internal/testkit/bridgetest"
)

func TestAnEventIsPublishedWithItsTimeOfArrival(t *testing.T) {
	sent, err := cot.Parse([]byte(bridgetest.EventText("boat", "here", time.Hour)))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := cot.Parse(messageOf(newBarn(t).open().Outbox, sent).Update()); err != nil || got.Arrived.IsZero() || !bytes.Equal(got.XML, sent.XML) {
		t.Errorf("%s arrived at %v: %v", got.XML, got.Arrived, err)
	}
}

func TestASlowClockDoesNotPutAnAlarmBeforeADeletion(t *testing.T) {
	o := newBarn(t).open().Outbox
	timingOf := func(text []byte) cot.Timing {
		heard, _ := cot.Parse(text)
		published, err := cot.Parse(messageOf(o, heard).Update())
		if err != nil {
			t.Fatal(err)
		}
		return published.Timing(time.Now().Add(time.Minute), false)
	}
	deletion := timingOf(cot.Deletion(time.Now(), cot.Event{UID: "T", Type: "none"}))
	alarm := timingOf([]byte(worded("T", "b-a-o-tbl", "", time.Now().Add(-sameMoment/4))))
	if alarm.Compare(deletion, 1) != 1 {
		t.Errorf("readers put the alarm %+v before the deletion %+v", alarm, deletion)
	}
}
