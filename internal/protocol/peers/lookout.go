package peers

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

// twinPatience outlasts the time for which a restarted node's last life is still listed as in reach.
const twinPatience = 8 * time.Second

// Stranger is a member whose program cannot link with this node's.
type Stranger struct {
	ID   site.ID
	Wire int
	// Only a handshake tells these, so they are empty where the wire differs.
	Name, Build, Policy string
}

// Lookout notices the members in reach that an operator must see to.
type Lookout struct {
	self      site.ID
	key       beaconKey
	seen      map[site.ID]int // beacons in the last scan
	strangers map[site.ID]Stranger
	doubled   map[site.ID]time.Duration // since when
	scanned   time.Duration
}

// NewLookout returns a lookout that has seen nobody.
func NewLookout(identity *site.Identity) *Lookout {
	return &Lookout{
		self: identity.ID, key: newBeaconKey(identity),
		seen: map[site.ID]int{}, strangers: map[site.ID]Stranger{}, doubled: map[site.ID]time.Duration{},
	}
}

// Scan takes the list of who is in reach.
func (l *Lookout) Scan(now time.Duration, inReach []radio.Sighting) {
	l.scanned = now
	clear(l.seen)
	maps.DeleteFunc(l.strangers, func(_ site.ID, s Stranger) bool { return s.Wire != beaconVersion })
	l.seen[l.self]++
	for _, sighting := range inReach {
		b := sighting.Beacon
		if len(b) != beaconBody+beaconTag || binary.LittleEndian.Uint64(b[beaconBody:]) != l.key.tag(b[:beaconBody]) {
			continue
		}
		id := site.ID(binary.LittleEndian.Uint32(b[2:]))
		if l.seen[id]++; b[0] != beaconVersion {
			l.strangers[id] = Stranger{ID: id, Wire: int(b[0])}
		}
	}
	maps.DeleteFunc(l.strangers, func(id site.ID, _ Stranger) bool { return l.seen[id] == 0 })
	maps.DeleteFunc(l.doubled, func(id site.ID, _ time.Duration) bool { return l.seen[id] < 2 })
	for id, count := range l.seen {
		if _, noted := l.doubled[id]; count > 1 && !noted {
			l.doubled[id] = now
		}
	}
}

// Met notes a stranger that a handshake has shown up. It is listed while it stays in reach.
func (l *Lookout) Met(stranger Stranger) { l.strangers[stranger.ID] = stranger }

// Linked notes that a member is a stranger no longer.
func (l *Lookout) Linked(id site.ID) { delete(l.strangers, id) }

// Strangers lists those in reach, by number.
func (l *Lookout) Strangers() []Stranger {
	return slices.SortedFunc(maps.Values(l.strangers), func(a, b Stranger) int { return cmp.Compare(a.ID, b.ID) })
}

// Twins lists the numbers that two running nodes go by: one folder was copied to both, or an old copy
// of the site's folder enrolled one of them.
func (l *Lookout) Twins() (ids []site.ID) {
	for id, since := range l.doubled {
		if l.scanned-since >= twinPatience {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
