package peers

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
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
	told, s := lastTold{}, &slot{}
	c := Chooser{outbox: told, config: Config{Identity: &site.Identity{}}}
	c.island.beat, c.branch.place = beat{label{rankOf(1, false), 2}, 3, 4}, place{5, 6, 7, 8, squeeze{}}
	c.tellBeat(s, control.Idle)
	c.tell(s, mapMessage, appendRecord(nil, record{id: 300, hops: 1, links: []heldLink{{2, 3}, {4, 5}}}), control.Idle)
	about := topic{300, 1}
	c.tell(s, callMessage, call{about, 900, 2}.appendTo(nil), control.Now)
	c.tell(s, answerMessage, answer{about, 2, 1, []heldLink{{3, 4}}, []heldLink{{5, 6}, {7, 8}}}.appendTo(nil), control.Now)
	c.tell(s, planMessage, rewiring{about, [][2]site.ID{{2, 3}}, [][2]site.ID{{2, 5}, {3, 7}}}.appendTo(nil), control.Now)
	samples := wiretest.Samples(told)
	wiretest.EveryKind(t, "Message$", samples)
	key := newBeaconKey(&site.Identity{SiteKey: []byte{1}, SharedKey: []byte{2}})
	samples["beacon"] = (&beacon{
		id: 1, levels: level.Range{Oldest: 2, Newest: 3}, root: rankOf(4, true), open: true, lag: 5, catchingUp: true, price: 6, bid: 7, want: 8,
		squeeze: squeeze{2, 9}, hears: [namesShown]name{10, 11, 12},
	}).appendTo(nil, &key)
	wiretest.Pin(t, samples)
}

func TestARecordsUnknownFieldsGoOnInTheNextMap(t *testing.T) {
	later := record{id: 1, added: wiretest.Unknown, links: []heldLink{{0, 10}, {2, 10}}}
	message := wire.Extend(appendRecord(appendRecord(appendNumbers(nil, mapMessage, 1), later), record{id: 2, hops: 1, links: []heldLink{{1, 10}}}), wiretest.Unknown)
	s := &slot{state: joined}
	c := Chooser{slots: []*slot{s}}
	c.Heard(0, 0, message)
	c.view.draw(record{links: []heldLink{{1, 10}}}, [][]record{s.records})
	in := wire.NewReader(c.view.encode(radius))
	if passed := readRecords(&in); len(passed) != 3 || passed[1].added != later.added || !slices.Equal(passed[1].links, later.links) {
		t.Errorf("the map has %+v", passed)
	}
}

func TestABeaconsLastNamesMayBeFieldsOfALaterRelease(t *testing.T) {
	c := crowd{peers: []peer{{beacon: beacon{id: 1, hears: [namesShown]name{nameless, nameOf(2), nameOf(2)}}}, {beacon: beacon{id: 2}}}}
	if c.compare(); c.peers[0].overlap != (overlap{}) || c.peers[1].overlap != (overlap{}) {
		t.Errorf("they were taken for names: %+v", c.peers)
	}
}
