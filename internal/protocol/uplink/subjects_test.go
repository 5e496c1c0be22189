package uplink

import (
	"errors"
	"fmt"
	"testing"

	"tidecast/internal/base/packet"
)

func TestANewPostCountsASendersShareFromTheState(t *testing.T) {
	r := newRig(t, 0)
	r.values = map[string]int{"crews/a%2Fb/at": 4, "crews/a%2Fb/markers": 2 * subjectShare}
	r.hear(r.pieceOf(heading{ID: 1}, packet.Label{Subject: "new"}))
	if r.hear(r.pieceOf(heading{ID: 2}, packet.Label{Subject: "at"})); r.offers[0].Label.Subject != "" || r.offers[1].Label.Subject == "" {
		t.Errorf("%+v", r.offers)
	}
}

func TestARestartedSenderStillKnowsThatItsShareIsFull(t *testing.T) {
	r, count := newRig(t, 2), 0
	marker := func() error {
		count++
		return r.send(Report{Subject: fmt.Sprint(count), Body: make([]byte, packet.MaxValue)})
	}
	for err := error(nil); err == nil; {
		err = marker()
	}
	if r.Uplink = New(0, r.config); !errors.Is(marker(), ErrShare) {
		t.Error("it queued a marker that will lose its subject")
	}
}
