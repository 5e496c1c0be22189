package cotin

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/base/cot"
)

func TestAFullBridgeMakesAStreamWaitAndCountsEachLostDatagram(t *testing.T) {
	o, said := newBarn(t).open().Outbox, ""
	o.Notice = func(text string) { said += text }
	o.Add(&bridge.Message{Subject: "backlog", Body: make([]byte, bridge.OutboxRoom*5/4)}) // as if its disk had taken none of it
	marker, _ := cot.Parse([]byte(worded("tent", "b-m-p", "", time.Now())))
	alarm, _ := cot.Parse([]byte(worded("boat", "b-a-o-tbl", "", time.Now())))
	addDatagram(o, direct, heardEvent{Event: marker})
	addDatagram(o, direct, heardEvent{Event: alarm})
	ctx, stop := context.WithCancel(t.Context())
	o.Notice = func(text string) { said += text; stop() }
	addFrom(ctx, o, new(cotnet.Caller), heardEvent{Event: marker})
	if o.Unaccepted() != 3 || !strings.Contains(said, `lost event "tent"`) || !strings.Contains(said, "senders must wait") {
		t.Errorf("it holds %d, and said %q", o.Unaccepted(), said)
	}
}

// See journal/bugs/silent-backlog-is-passed.md.
func TestAnEventThatIsReadLaterCountsAsLaterWhateverItsTime(t *testing.T) {
	in, now := &intake{stamper: readyStamper(time.Now())}, time.Now()
	read := func(sent time.Time) (stamp tidecast.Stamp) {
		in.taking(cotnet.Call{}, func(e heardEvent) { stamp = e.stamp })(eventIn(t, []byte(worded("boat", "a-f-G", "", sent))))
		return stamp
	}
	if newer, late := read(now), read(now.Add(-time.Minute)); late.Compare(newer) <= 0 {
		t.Error("a second program on that host, with a slow clock, would be ignored")
	}
}
