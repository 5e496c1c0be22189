package medium

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/world"
)

const (
	// NewsEvery is how often a box tells the boxes in its reach of changed beacons and of progress.
	NewsEvery = 100 * time.Millisecond
	// fullEvery is how many such rounds pass between those that repeat every beacon.
	fullEvery    = 5
	unheardAfter = 1500 * time.Millisecond
)

// Progress is how far the whole run has got. The values only rise, so boxes need only pass on the
// largest that they have heard.
type Progress struct {
	Highest   uint64        // the highest number accepted or delivered anywhere
	Published uint64        // the publisher's counter of the last accepted update
	BusyAt    time.Duration // when some box last had a reason to go on
}

// news is what boxes tell each other besides the air's messages.
type news struct {
	nextRound time.Duration
	rounds    int
	audience  [][]*peerBox   // by station: the boxes with a node in its reach
	told      []remoteBeacon // by station
	beacons   map[int]*remoteBeacon
	progress  Progress
}

type remoteBeacon struct {
	beacon []byte
	heard  bool
	at     time.Duration
}

// Share adds this box's progress to the run's, and returns that.
func (m *Medium) Share(own Progress) Progress {
	if m.trunk == nil {
		return own
	}
	return ask(m, func() Progress {
		m.trunk.progress.raise(own)
		return m.trunk.progress
	})
}

func (p *Progress) raise(other Progress) {
	p.Highest, p.BusyAt = max(p.Highest, other.Highest), max(p.BusyAt, other.BusyAt)
	p.Published = max(p.Published, other.Published)
}

func (t *trunk) beacon(node int) ([]byte, bool) {
	last := t.beacons[node]
	if last == nil {
		return nil, false
	}
	return last.beacon, last.heard && t.now-last.at < unheardAfter && t.world.State(node) == world.Running
}

func (t *trunk) spreadNews() {
	full := t.rounds%fullEvery == 0
	t.rounds, t.nextRound = t.rounds+1, t.now+NewsEvery
	if full {
		t.findAudience()
	}
	for i, s := range t.stations {
		beacon, heard := s.end.Beacon()
		told := &t.told[i]
		if !full && heard == told.heard && bytes.Equal(beacon, told.beacon) {
			continue
		}
		told.beacon, told.heard = append(told.beacon[:0], beacon...), heard
		kind := silentEntry
		if heard {
			kind = beaconEntry
		}
		for _, p := range t.audience[i] {
			t.begin(p, kind, 4+len(beacon))
			p.datagram = append(order.AppendUint32(p.datagram, uint32(s.node)), beacon...)
		}
	}
	for box, p := range t.peers {
		if !p.needed {
			continue
		}
		if full || t.now >= t.config.Scenario.Duration {
			t.begin(p, progressEntry, binary.Size(t.progress))
			p.datagram, _ = binary.Append(p.datagram, order, t.progress) // fails only for types with no fixed size
		}
		t.watch(box, p)
	}
}

// findAudience works out which boxes this one needs, as nodes move and pairs come and go.
func (t *trunk) findAudience() {
	if t.audience == nil {
		t.audience, t.told = make([][]*peerBox, len(t.stations)), make([]remoteBeacon, len(t.stations))
	}
	needed := map[*peerBox]bool{}
	for i, s := range t.stations {
		t.audience[i] = t.audience[i][:0]
		for _, pair := range t.world.Reach(s.node) {
			if box := t.config.BoxOf[pair.Peer]; box != t.config.Box && !slices.Contains(t.audience[i], t.peer(box)) {
				t.audience[i], needed[t.peer(box)] = append(t.audience[i], t.peer(box)), true
			}
		}
	}
	for _, p := range t.peers {
		if needed[p] && !p.needed {
			p.neededAt = t.now
		}
		p.needed = needed[p]
	}
	maps.DeleteFunc(t.beacons, func(_ int, last *remoteBeacon) bool { return t.now-last.at > unheardAfter })
}

// watch records a box that should be heard and is not, since no scenario ordered that.
func (t *trunk) watch(box int, p *peerBox) {
	since := max(p.heardAt, p.neededAt)
	switch {
	case !p.unheard && t.now-since > unheardAfter:
		p.unheard = true
		t.recorder.Fault(record.Fault{At: since, Node: box, Kind: record.Unheard})
	case p.unheard && t.now-p.heardAt < unheardAfter:
		p.unheard = false
		t.recorder.Fault(record.Fault{At: t.now, Node: box, Kind: record.Heard})
	}
}

func (t *trunk) hearNews(box int, kind byte, data []byte) {
	switch {
	case kind == progressEntry:
		var theirs Progress
		if _, err := binary.Decode(data, order, &theirs); err == nil {
			theirs.BusyAt = min(theirs.BusyAt, t.now)
			t.progress.raise(theirs)
		}
	case (kind == beaconEntry || kind == silentEntry) && len(data) >= 4 && len(data) <= 4+radio.MaxBeacon:
		node := int(order.Uint32(data))
		if !t.owns(box, node) {
			return
		}
		if t.beacons[node] == nil {
			t.beacons[node] = &remoteBeacon{}
		}
		last := t.beacons[node]
		last.beacon, last.heard, last.at = append(last.beacon[:0], data[4:]...), kind == beaconEntry, t.now
	}
}
