package cotout

import (
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/bridge"
)

func TestTheLogSaysThatCrewsReportsAreLeftOut(t *testing.T) {
	var said []string
	f := &follower{Bridge: &bridge.Bridge{Notice: func(text string) { said = append(said, text) }}}
	for _, u := range []tidecast.Update{{}, {Sender: "Boat 1"}, {Sender: "Boat 2"}, {Sender: "Boat 7", Urgent: true}} {
		f.wordIn(u)
	}
	if len(said) != 2 || !strings.Contains(said[0], "Boat 1") || !strings.Contains(said[1], `URGENT report from the crew "Boat 7"`) {
		t.Errorf("%q", said)
	}
}
