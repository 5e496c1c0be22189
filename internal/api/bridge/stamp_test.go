package bridge

import (
	"bytes"
	"testing"
	"time"

	"tidecast/internal/api/cot"
)

func TestAnEventIsPublishedWithItsTimeOfArrival(t *testing.T) {
	sent, err := cot.Parse([]byte(eventText("boat", "here", time.Hour)))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := cot.Parse(messageOf(sent).update()); err != nil || got.Arrived.IsZero() || !bytes.Equal(got.XML, sent.XML) {
		t.Errorf("%s arrived at %v: %v", got.XML, got.Arrived, err)
	}
}
