package node

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// There may be hundreds of readers. Each reads in short turns, and only one at a time waits for the loop, so that frames
// do not queue behind them all. Readers of history first queue among themselves, so a live one waits for one of them at most.

const (
	// A reader is live if it has all that had been delivered liveSeconds ago.
	liveSeconds = 5
	// historyCost is how many times its own length a turn at history may keep the next one waiting, while
	// the node has other work. Encoding and sending a batch take about five times as long as reading it.
	historyCost = 10
	// A goroutine that gives way, and runs again within idleYield, has found next to nothing else to run.
	idleYield = 100 * time.Microsecond
	// longestRead bounds what a turn is charged for, since the process may have been stopped during it.
	longestRead = 10 * time.Millisecond
	// A reader of the state gives way after each stintBytes, at valueBytes a value and its body. That is about half of stintRest's work.
	stintBytes, valueBytes, stintRest = 128 << 10, 512, 2 * time.Millisecond
)

// queue lets one goroutine in at a time, in the order in which they came. The zero value is ready.
type queue struct {
	once   sync.Once
	inside chan struct{}
}

// enter reports false if ctx ends first. Otherwise leave is due.
func (q *queue) enter(ctx context.Context) bool {
	q.once.Do(func() { q.inside = make(chan struct{}, 1) })
	select {
	case q.inside <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (q *queue) leave() { <-q.inside }

type readerQueues struct {
	all struct {
		queue
		restUntil time.Duration // of the disk
	}
	history struct {
		queue
		yieldUntil time.Duration
	}
	// delivered is the last update as of each recent second, the oldest first. It belongs to the loop.
	delivered []uint64
	liveFrom  atomic.Uint64
}

func (q *readerQueues) noteDelivered(seq uint64) {
	q.delivered = append(q.delivered[max(len(q.delivered)-liveSeconds, 0):], seq)
	q.liveFrom.Store(min(q.delivered[0], seq))
}

// rest reports false if ctx ends first. The node's end cuts it short, and the turn then finds that out.
func (n *Node) rest(ctx context.Context, until time.Duration) bool {
	if left := until - n.now(); left > 0 {
		select {
		case <-time.After(left):
		case <-n.life.Done():
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// yield lets all else run first, until the node is idle or that time has come. So batches that wait to be encoded
// never pile up ahead of the mesh's frames.
func (n *Node) yield(until time.Duration) {
	for began := n.now(); began < until; began = n.now() {
		if runtime.Gosched(); n.now()-began < idleYield {
			return
		}
	}
}

// giveWay is for a reader that has much to do between its turns, as with the whole state. Hundreds of those would
// otherwise leave the loop no processor. It returns early if ctx ends.
func (n *Node) giveWay(ctx context.Context) {
	if history := &n.readers.history; history.enter(ctx) {
		defer history.leave()
		n.yield(n.now() + stintRest)
	}
}

// takeTurn is look for a reader. Its input reports whether there was anything to read.
func (r *Reader) takeTurn(ctx context.Context, input func(now time.Duration) (busy bool, err error)) error {
	n, all, history := r.node, &r.node.readers.all, &r.node.readers.history
	// One that waits in a gap must be heard from often, and costs next to nothing.
	behind := r.after.Seq < n.readers.liveFrom.Load() && !r.idle
	if behind {
		if !history.enter(ctx) {
			return ctx.Err()
		}
		defer history.leave()
		n.yield(history.yieldUntil)
	}
	if !all.enter(ctx) {
		return ctx.Err()
	}
	defer all.leave()
	if !n.rest(ctx, all.restUntil) {
		return ctx.Err()
	}
	return n.look(func(now time.Duration) (err error) {
		var busy bool
		r.turnBegan, r.readsBefore = now, n.folder.Reads()
		all.restUntil = n.restAfter(func() { busy, err = input(now) })
		if r.idle = !busy; behind && busy {
			ended := n.now()
			history.yieldUntil = ended + historyCost*min(ended-now, longestRead)
		}
		return err
	})
}

// turnIsOver runs on the loop. Only a disk can make a turn long.
func (r *Reader) turnIsOver() bool {
	return r.node.folder.Reads() != r.readsBefore && r.node.now()-r.turnBegan >= longTurn
}
