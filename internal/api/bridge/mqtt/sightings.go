package mqtt

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/api/bridge"
)

// A copy that may be a repeat is always published, and marked. What the bridge has seen before decides whether it may also replace its topic's latest reading.

const (
	retainedSuffix, seenSuffix = ".retained", ".seen"
	// mostRetained bounds the topics whose retained messages are remembered.
	mostRetained = 1 << 16
	// leastAge is that of an outdated copy, by its stamp. The screens go by the stream's order for any that is newer.
	leastAge = 2 * time.Second
)

// sighting is a message that has been taken.
type sighting struct {
	Hash uint64    `json:"hash"`
	At   time.Time `json:"at"`
	// neverWaited says that it was sent as it came, so that a broker which has saved it calls any second copy a repeat.
	neverWaited bool
}

// sight notes a delivery that is to be published. It reports a doubted one that its packet id has brought before.
func (q *queue) sight(a *arrival, isDoubted bool) (first sighting, isSeen bool) {
	first = q.sightings[a.packetID]
	isSeen = isDoubted && q.known.Counts && !q.isPastRepeats && first.Hash == a.hash && (a.again || !first.neverWaited)
	if !isSeen {
		q.isPastRepeats = q.isPastRepeats || isDoubted
		q.sightings[a.packetID] = sighting{a.hash, time.Now(), q.isIdle && a.isUnprompted && q.isLocal}
	}
	return first, isSeen
}

// outdate keeps a second copy out of the state, and has it say when the first arrived.
func (r *reader) outdate(m *bridge.Message, first sighting) {
	m.IsOutdated = true
	r.stamp(m, time.Now().Add(-max(time.Since(first.At), leastAge)))
}

func (r *reader) stamp(m *bridge.Message, arrived time.Time) {
	if !m.Stamped && m.File == "" {
		m.Body, m.Stamped = bridge.WithArrival(m.Body, r.clock.timeAt(arrived)), true
	}
}

// retainedMemory has each topic's last retained message. Its file is saved now and then, and the spools have those since.
type retainedMemory struct {
	Last map[uint64]sighting `json:"last"`
	// IsWhole says that it has every topic on which the session has had one.
	IsWhole bool `json:"whole"`
	isSaved bool
}

func (k *retainedMemory) note(topic string, s sighting) {
	key := xxhash.Sum64String(topic)
	if _, isKnown := k.Last[key]; isKnown || len(k.Last) < mostRetained {
		k.Last[key] = s
	} else {
		k.IsWhole = false
	}
	k.isSaved = false
}

// judgeRetained reports a retained message that may have come before. The broker sends one again to each new subscription, and then it is
// outdated too. A bridged broker does at each of its connections, which cannot be told from a sender that means the same again.
// So that one keeps its subject, or the state could be wrong for good, with no mark.
func (r *reader) judgeRetained(q *queue, a *arrival, m *bridge.Message) (mayRepeat bool) {
	if !a.retained {
		return false
	}
	last, isKnown := r.retained.Last[xxhash.Sum64String(a.topic)]
	isSeen, mayBeStored := isKnown && last.Hash == a.hash, q.hasNewFilters && !q.isIdle
	if !isSeen {
		r.retained.note(a.topic, sighting{Hash: a.hash, At: time.Now()})
	} else if mayBeStored {
		r.outdate(m, last)
	}
	return isSeen || mayBeStored && (q.isLost || !isKnown && !r.retained.IsWhole)
}

// loadRetained comes before the spools are read. A session that has been used and has no such file is an earlier release's.
func (r *reader) loadRetained() {
	if readRecord(r.Bridge, r.group+retainedSuffix, &r.retained) != nil || r.retained.Last == nil {
		r.retained = retainedMemory{Last: map[uint64]sighting{}, IsWhole: len(r.Used) == 0}
	}
}

func (r *reader) saveRetained() {
	if name := r.group + retainedSuffix; !r.retained.isSaved {
		content, _ := json.Marshal(r.retained) // this type always encodes
		r.retained.isSaved = r.ReplaceFile(name, bridge.AppendRecord(nil, name, content)) == nil
	}
}

// recollect takes the messages of earlier runs' spools, the oldest first.
func (r *reader) recollect(m *bridge.Message) {
	d := m.Delivery
	if d.QoS == 0 {
		return
	}
	s, sightings := sighting{Hash: d.Hash, At: m.Arrived}, r.sightingsOf(d.Session)
	if last := sightings[d.PacketID]; !last.At.After(s.At) && (!m.IsOutdated || last.Hash != d.Hash) {
		sightings[d.PacketID] = s
	}
	if d.Retained && !m.MayRepeat && s.At.After(r.retained.Last[xxhash.Sum64String(m.Subject)].At) {
		r.retained.note(m.Subject, s)
	}
}

func (r *reader) sightingsOf(queue string) map[uint16]sighting {
	if r.sightings[queue] == nil {
		r.sightings[queue] = map[uint16]sighting{}
	}
	return r.sightings[queue]
}

// savedSighting is packed, since a queue can have 65,535.
type savedSighting struct {
	PacketID    uint16
	Hash        uint64
	At          int64
	NeverWaited bool
}

// summarize keeps the sightings when their spools go, since a broker can go back to a save that is older than any spool.
func (r *reader) summarize() (save func()) {
	lists := map[string][]savedSighting{}
	for name, sightings := range r.sightings {
		for id, s := range sightings {
			lists[name] = append(lists[name], savedSighting{id, s.Hash, s.At.UnixNano(), s.neverWaited})
		}
	}
	return func() {
		packed := map[string][]byte{}
		for name, list := range lists {
			packed[name], _ = binary.Append(nil, binary.LittleEndian, list) // this type always encodes
		}
		content, _ := json.Marshal(packed)
		if name := r.group + seenSuffix; r.ReplaceFile(name, bridge.AppendRecord(nil, name, content)) != nil {
			_ = r.Disk.Remove(name + ".new") // readings need the room more, and a copy is still marked
		}
	}
}

// loadSightings comes before the spools are read.
func (r *reader) loadSightings() {
	var packed map[string][]byte
	r.sightings = map[string]map[uint16]sighting{}
	_ = readRecord(r.Bridge, r.group+seenSuffix, &packed) // the spools have the latest
	for name, data := range packed {
		list := make([]savedSighting, len(data)/binary.Size(savedSighting{}))
		_, _ = binary.Decode(data, binary.LittleEndian, list) // it has room for just those
		for _, s := range list {
			r.sightingsOf(name)[s.PacketID] = sighting{s.Hash, time.Unix(0, s.At), s.NeverWaited}
		}
	}
}
