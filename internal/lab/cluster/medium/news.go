package medium

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/record"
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
	audiences []audience
	progress  Progress
}

// audience is the boxes with a node in reach of one of this box's.
type audience struct {
	node  int
	boxes []*peerBox
	told  *shownBeacon
}

// Share adds this box's progress to the run's, and returns that.
func (m *Medium) Share(own Progress) Progress {
	if m.trunk == nil {
		return own
	}
	return ask(m.trunk.loop, func() Progress {
		m.trunk.progress.raise(own)
		return m.trunk.progress
	})
}

func (p *Progress) raise(other Progress) {
	p.Highest, p.BusyAt = max(p.Highest, other.Highest), max(p.BusyAt, other.BusyAt)
	p.Published = max(p.Published, other.Published)
}

func (t *trunk) spreadNews() {
	full := t.rounds%fullEvery == 0
	t.rounds, t.nextRound = t.rounds+1, t.now+NewsEvery
	if full {
		t.findAudiences()
	}
	t.sending.Lock()
	defer t.sending.Unlock()
	for i := range t.audiences {
		a := &t.audiences[i]
		shown := t.beacons[a.node].Load()
		if !full && shown == a.told {
			continue
		}
		kind, beacon := silentEntry, []byte(nil)
		if a.told = shown; shown != nil {
			kind, beacon = beaconEntry, shown.beacon
		}
		for _, p := range a.boxes {
			t.beginEntry(t.now, p, kind, 4+len(beacon))
			p.datagram = append(order.AppendUint32(p.datagram, uint32(a.node)), beacon...)
		}
	}
	for box := range t.peers {
		p := &t.peers[box]
		if !p.needed {
			continue
		}
		if full || t.now >= t.config.Scenario.Duration {
			t.beginEntry(t.now, p, progressEntry, binary.Size(t.progress))
			p.datagram, _ = binary.Append(p.datagram, order, t.progress) // fails only for types with no fixed size
		}
		t.watch(box, p)
	}
	t.sendFilled()
}

// findAudiences works out which boxes this one needs, as nodes move and pairs come and go.
func (t *trunk) findAudiences() {
	t.audiences = t.audiences[:0]
	needed := make([]bool, len(t.peers))
	for node, s := range t.byNode {
		if s == nil {
			continue
		}
		a := audience{node: node}
		for _, pair := range t.world.Reach(node) {
			if box := t.config.BoxOf[pair.Peer]; box != t.config.Box && !slices.Contains(a.boxes, &t.peers[box]) {
				a.boxes, needed[box] = append(a.boxes, &t.peers[box]), true
			}
		}
		t.audiences = append(t.audiences, a)
	}
	for box := range t.peers {
		p := &t.peers[box]
		if needed[box] && !p.needed {
			p.neededAt = t.now
		}
		p.needed = needed[box]
	}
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
		var shown *shownBeacon
		if kind == beaconEntry {
			shown = &shownBeacon{bytes.Clone(data[4:]), t.now + unheardAfter}
		}
		t.beacons[node].Store(shown)
	}
}
