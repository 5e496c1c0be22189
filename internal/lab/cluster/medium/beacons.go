package medium

import (
	"bytes"
	"sync/atomic"
	"time"

	"tidecast/internal/lab/world"
)

// beacons holds what a scan would hear of each node, or nil. A node's own loop sets it, or for another box's node the trunk.
type beacons []atomic.Pointer[shownBeacon]

// shownBeacon never changes once it is stored.
type shownBeacon struct {
	beacon []byte
	until  time.Duration
}

func (s *station) showBeacon() {
	place := &s.loop.beacons[s.node]
	beacon, heard := s.end.Beacon()
	switch shown := place.Load(); {
	case heard && (shown == nil || !bytes.Equal(beacon, shown.beacon)):
		place.Store(&shownBeacon{bytes.Clone(beacon), never})
	case !heard && shown != nil:
		place.Store(nil)
	}
}

// beacon knows from the scenario that another box's node has stopped, before that box can say so.
func (l *loop) beacon(node int) ([]byte, bool) {
	shown := l.beacons[node].Load()
	if shown == nil {
		return nil, false
	}
	return shown.beacon, l.byNode[node] != nil || l.now < shown.until && l.world.State(node) == world.Running
}
