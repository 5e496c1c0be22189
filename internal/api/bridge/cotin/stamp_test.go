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
