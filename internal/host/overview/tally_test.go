package overview

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

func TestARetryIsOfferedOnceAndOldSecondsAreForgotten(t *testing.T) {
	var tally Tally
	tally.Offered(0, packet.Publisher{1}, 0, 10)
	tally.Offered(time.Second, packet.Publisher{1}, 4, 12)
	tally.Offered(time.Second, packet.Publisher{2}, 0, 1)
	tally.Accepted(time.Second, packet.Publisher{1}, 1, false)
	if got := tally.History(2500 * time.Millisecond); !slices.Equal(got, []Second{{10, 0}, {3, 1}}) {
		t.Errorf("the history is %v", got)
	}
	if got := tally.History(72 * time.Hour); !slices.Equal(got, make([]Second, historySeconds)) {
		t.Errorf("three days on, the history is %v", got)
	}
}

func TestARepeatFromBeforeTheStartIsNotOffered(t *testing.T) {
	var tally Tally
	for _, publisher := range []packet.Publisher{{1}, {1}} {
		tally.Offered(0, publisher, 0, 600)
		for counter := range uint64(600) {
			tally.Accepted(time.Second, publisher, counter+1, true)
		}
	}
	for _, repeat := range []bool{false, true} {
		tally.Offered(time.Second, packet.Publisher{2}, 0, 1)
		tally.Accepted(time.Second, packet.Publisher{2}, 1, repeat)
	}
	if got := tally.History(2 * time.Second); !slices.Equal(got, []Second{{0, 0}, {1, 1}}) {
		t.Errorf("the history is %v", got)
	}
}
