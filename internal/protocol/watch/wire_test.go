package watch

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/wiretest"
)

// lastTold keeps the newest message of each kind.
type lastTold wiretest.Samples

func (lastTold) Waiting(control.Port) int { return 0 }

func (l lastTold) Tell(_ control.Port, _ uint64, message []byte, _ control.Urgency) {
	l[fmt.Sprint("kind ", wire.KindOf(message))] = bytes.Clone(message)
}

func TestTheWireIsAsRecorded(t *testing.T) {
	s, told := newStation(t, 1, 40, &station{}), lastTold{}
	s.outbox, s.ports[0].asked, s.post = told, time.Minute, named{5, "spare"}
	s.reviewPeriod(0)
	s.tellLinks()
	s.tellPost(0)
	from, c := source{id: 300, life: 2}, call{number: 3, postLinks: 4}
	s.spread(from, c, c.encode(from))
	s.enqueue(0, Report{
		ID: 300, Life: 1, Made: time.Minute, Period: 6 * time.Second, Flags: RoomKnown | Lagging | Spare | unsettled, Trail: Trail{10, 11, 12}, Behind: 2, Lag: 3 * time.Second, Lacks: 4, Shed: 5,
		Intake: 6, Free: 7 * freeUnit, Links: []Link{{8, 400}}, Remarks: []Remark{{OtherWire, 9, 7}, {Kind: OtherLevels}}, Build: "v1.2.3",
		Added: wire.Added("").WithLevels(level.Range{Oldest: 1, Newest: 2}),
	})
	told.Tell(0, 0, s.fillRider(), control.Idle)
	wiretest.EveryKind(t, "Message$", wiretest.Samples(told))
	for name, trouble := range map[string]admit.Trouble{"starved": admit.Starved, "slack": admit.Slack, "following": admit.Following, "strained": admit.Strained} {
		var report Report
		report.SetTrouble(trouble)
		told[name] = []byte(report.Added)
	}
	wiretest.Pin(t, wiretest.Samples(told))
}

func TestARelayPassesOnFieldsThatItDoesNotKnow(t *testing.T) {
	post := newStation(t, 0, 0, nil)
	relay, later := newStation(t, 1, 40, post), typical(2, 0)
	levels := level.Range{Oldest: 1, Newest: 9}
	later.Added = wire.Added(wiretest.Unknown).WithLevels(levels)
	relay.Heard(0, 0, wire.Extend(rider(later, typical(3, 0)), wiretest.Unknown))
	relay.runUntil(time.Second)
	if c := post.contact(2); c == nil || c.Added != later.Added || c.Levels() != levels || post.contact(3) == nil {
		t.Errorf("the post has %+v", post.Contacts())
	}

	told, extended := lastTold{}, wire.Extend(call{number: 1}.encode(source{id: site.ID(7)}), wiretest.Unknown)
	relay.outbox = told
	if relay.Heard(relay.now, 0, extended); !bytes.Equal(told[fmt.Sprint("kind ", callMessage)], extended) {
		t.Errorf("a call of %x went on as %x", extended, told)
	}
}
