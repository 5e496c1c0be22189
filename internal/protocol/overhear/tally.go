package overhear

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// A tally is kept for tallyMemory after its block was last of interest, and there are at most mostTallies.
	tallyMemory, mostTallies = 3 * time.Second, 512
	// mostSpares fits a byte.
	mostSpares = 255
)

// tally is what the air of one group has carried of one block.
type tally struct {
	block uint64
	// level is a rank that a listener who had missed nothing would surely have. So whoever holds more has news for all.
	level   int
	spares  int           // the mixtures that have been sent besides, for those who did miss some
	mixed   bool          // some of its news was not the next packet
	otherAt time.Duration // when another node last spoke of it
	touched time.Duration

	// As a speaker.
	unsaid   int                              // gains from outside the group, less the news that this node has spoken
	gainedAt *[packet.BlockSize]time.Duration // when such a gain brought each rank
	said     uint64                           // a bit for each level that this node has spoken
	answers  bool                             // it spoke the latest, so pleas are for it to answer
	run      int                              // its news since it last planned spares,
	runFrom  time.Duration                    // which began then
	owed     int                              // spares that it has yet to send
	sparedAt time.Duration

	// As a listener.
	helpedAt time.Duration // when the air last raised its rank
	pleadAt  time.Duration // or 0
	pleas    int           // since helpedAt
}

// tallies is in the order of their blocks.
type tallies []*tally

func (ts tallies) search(block uint64) (int, bool) {
	return slices.BinarySearchFunc(ts, block, func(t *tally, block uint64) int { return cmp.Compare(t.block, block) })
}

func (ts tallies) find(block uint64) *tally {
	if i, found := ts.search(block); found {
		return ts[i]
	}
	return nil
}

// touch finds a block's tally, or starts it.
func (ts *tallies) touch(now time.Duration, block uint64) *tally {
	t := ts.find(block)
	if t == nil {
		kept := slices.DeleteFunc(*ts, func(t *tally) bool {
			return now-t.touched > tallyMemory && (t.unsaid == 0 || t.level == packet.BlockSize)
		})
		kept = kept[max(len(kept)+1-mostTallies, 0):]
		i, _ := kept.search(block)
		t = &tally{block: block}
		*ts = slices.Insert(kept, i, t)
	}
	t.touched = now
	return t
}
