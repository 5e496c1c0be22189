// Package publish takes a publisher's updates to the post's ledger, pipelined, in order and once each.
// A Window is the publisher's end and a Pipeline the post's. Neither does I/O, so real nodes and the
// simulator share them.
package publish

import (
	"iter"
	"time"
)

const (
	// WindowBytes is the Weight that a publisher may have unanswered; one more update may pass it. It
	// holds 8 s of 1,600 packets a second, so the post sets the pace however late its answers come.
	WindowBytes = 16 << 20
	// bookkeeping is about what an open update costs in memory beside its body.
	bookkeeping = 256
	// MaxWindow is the same limit in updates.
	MaxWindow = WindowBytes / bookkeeping
)

// Weight is the memory that an open update of that size takes.
func Weight(size int) int { return size + bookkeeping }

// Attempt is one sending of one update.
type Attempt struct {
	Counter uint64
	Sent    time.Duration
}

// Window holds the updates that a publisher has taken from its source, until they are accepted.
type Window struct {
	// Limit, if set, is the most updates that it holds.
	Limit int
	// Settled counts the publisher's updates that are accepted.
	Settled uint64

	bodies   [][]byte
	weights  []int32
	sent     []time.Duration // for the first of bodies, over the present pipeline
	weight   int
	doubtful int    // how many of bodies have had an attempt that may have been taken
	tried    uint64 // the last counter that Tried covers
}

// Len counts the updates that are not yet accepted.
func (w *Window) Len() int { return len(w.bodies) }

// First is the oldest of them.
func (w *Window) First() []byte { return w.bodies[0] }

// Open counts those that are sent and unanswered.
func (w *Window) Open() int { return len(w.sent) }

// HasRoom reports whether another update may be added.
func (w *Window) HasRoom() bool {
	return w.weight < WindowBytes && (w.Limit <= 0 || len(w.bodies) < w.Limit)
}

// Add takes the publisher's next update.
func (w *Window) Add(body []byte) { w.AddAs(body, len(body)) }

// AddAs is Add for a body that stands in for an update of that size.
func (w *Window) AddAs(body []byte, size int) {
	w.bodies, w.weights = append(w.bodies, body), append(w.weights, int32(Weight(size)))
	w.weight += Weight(size)
}

// Rewrite replaces each update by another form of it, between two pipelines. Their weights stay.
func (w *Window) Rewrite(form func(counter uint64, body []byte) []byte) {
	for i, body := range w.bodies {
		w.bodies[i] = form(w.Settled+uint64(i)+1, body)
	}
}

// Send returns the updates that the present pipeline has yet to be given.
func (w *Window) Send(now time.Duration) [][]byte {
	fresh := w.bodies[len(w.sent):]
	for range fresh {
		w.sent = append(w.sent, now)
	}
	return fresh
}

// Accept settles the first open update.
func (w *Window) Accept() Attempt {
	w.Settled++
	attempt := Attempt{w.Settled, w.sent[0]}
	w.weight, w.weights = w.weight-int(w.weights[0]), w.weights[1:]
	w.bodies[0] = nil
	w.bodies, w.sent, w.doubtful = w.bodies[1:], w.sent[1:], max(w.doubtful-1, 0)
	return attempt
}

// Fail ends the present pipeline, which leaves its open updates in doubt or refuses them. It yields
// each, and whether it is in doubt: a refusal cannot take back an earlier attempt.
func (w *Window) Fail(inDoubt bool) iter.Seq2[Attempt, bool] {
	sent := w.sent
	if w.sent = nil; inDoubt {
		w.doubtful = max(w.doubtful, len(sent))
	}
	return func(yield func(Attempt, bool) bool) {
		for i := 0; i < len(sent) && yield(Attempt{w.Settled + uint64(i) + 1, sent[i]}, i < w.doubtful); i++ {
		}
	}
}

// InDoubt reports whether the first update that is not accepted may have been taken.
func (w *Window) InDoubt() bool { return w.doubtful > 0 }

// Tried notes, before Fail, that a post may have taken the open updates from the present pipeline.
func (w *Window) Tried() { w.tried = max(w.tried, w.Settled+uint64(len(w.sent))) }

// Untried reports that no post can have taken from this window any update that is not accepted.
func (w *Window) Untried() bool { return w.Settled >= w.tried }
