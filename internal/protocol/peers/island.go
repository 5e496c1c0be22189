package peers

import (
	"maps"
	"time"

	"tidecast/internal/base/site"
)

const (
	beatEvery = time.Second
	beatFresh = 2500 * time.Millisecond // a root unheard for longer is not advertised as alive
	beatLost  = 5 * time.Second         // and then is given up
	beatKept  = time.Minute             // how long its last beat is remembered, so that no echo revives it
)

// label names an island by its root, the member with the lowest ID. Life tells the root's starts apart.
type label struct {
	root site.ID
	life uint32
}

// beat is a root's count of seconds. It spreads over held links, so it stops where they do.
type beat struct {
	label
	count uint32
}

type heardBeat struct {
	count uint32
	at    time.Duration
}

// island knows which part of the mesh this node is joined to. It works with the post down or idle.
type island struct {
	beat
	at    time.Duration // when that beat was made or heard
	own   beat
	heard map[label]heardBeat
}

func newIsland(now time.Duration, self site.ID, life uint32) island {
	own := beat{label{self, life}, 1}
	return island{beat: own, at: now, own: own, heard: map[label]heardBeat{}}
}

// hear reports whether a neighbour's beat is news, and so is now this node's.
func (i *island) hear(now time.Duration, b beat) bool {
	if b.root > i.root || b.root == i.own.root || b.count <= i.heard[b.label].count {
		return false
	}
	i.beat, i.at = b, now
	i.heard[b.label] = heardBeat{b.count, now}
	return true
}

// keep reports whether this node has made a beat, as the root or for want of one.
func (i *island) keep(now time.Duration) bool {
	wait := beatLost
	if i.label == i.own.label {
		wait = beatEvery
	}
	if now-i.at < wait {
		return false
	}
	i.own.count++
	i.beat, i.at = i.own, now
	maps.DeleteFunc(i.heard, func(_ label, h heardBeat) bool { return now-h.at > beatKept })
	return true
}

func (i *island) fresh(now time.Duration) bool { return now-i.at < beatFresh }
