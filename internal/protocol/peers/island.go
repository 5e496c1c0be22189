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

// rank orders the members: the post comes first, and then the rest by a shuffle of their IDs. In plain order,
// each tablet of a road that was numbered from one end would take every lower number for its root in turn.
type rank uint64

const (
	notPost            rank = 1 << 32
	shuffle, unshuffle      = 0x9e3779b1, 0x0e8b2f51 // inverses modulo 2^32
)

func rankOf(id site.ID, post bool) rank {
	if post {
		return rank(id * shuffle)
	}
	return notPost | rank(id*shuffle)
}

func (r rank) id() site.ID  { return site.ID(r) * unshuffle }
func (r rank) isPost() bool { return r < notPost }

// label names an island by its root, the member of the lowest rank. Life tells the root's starts apart.
type label struct {
	root rank
	life uint32
}

// beat is a root's count of seconds. It spreads over held links, so it stops where they do.
type beat struct {
	label
	count uint32
	size  int // of the island, as the root has counted it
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
	own := beat{label{rankOf(self, false), life}, 1, 1}
	return island{beat: own, at: now, own: own, heard: map[label]heardBeat{}}
}

// hear reports whether a neighbour's beat is news, and so is now this node's.
func (i *island) hear(now time.Duration, b beat) bool {
	if b.root > i.root || b.root.id() == i.own.root.id() || b.count <= i.heard[b.label].count {
		return false
	}
	i.beat, i.at = b, now
	i.heard[b.label] = heardBeat{b.count, now}
	return true
}

// keep reports whether this node has made a beat, as the root or for want of one.
// It has that rank, and that many nodes reach the root through it.
func (i *island) keep(now time.Duration, own rank, size int) bool {
	wait := beatLost
	if i.isRoot() {
		wait = beatEvery
	}
	if i.own.root = own; now-i.at < wait && own >= i.root {
		return false
	}
	i.own.count, i.own.size = i.own.count+1, size
	i.beat, i.at = i.own, now
	maps.DeleteFunc(i.heard, func(_ label, h heardBeat) bool { return now-h.at > beatKept })
	return true
}

func (i *island) isRoot() bool { return i.root.id() == i.own.root.id() }

func (i *island) fresh(now time.Duration) bool { return now-i.at < beatFresh }
