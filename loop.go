package tidecast

import (
	"fmt"
	"runtime/debug"
	"time"
)

// longestSleep keeps a deadline of "never" from overflowing a timer.
const longestSleep = time.Minute

// progress changes whenever a waiting reader may have something new to hear.
type progress struct {
	delivered, epoch, revision    uint64
	informed, savingFacts, behind bool
}

func (n *Node) now() time.Duration {
	elapsed := n.clock.Now()
	return elapsed + time.Duration(float64(elapsed)*n.drift)
}

// turn gives the core an input, and then lets it act. It reports false if the node is closed.
func (n *Node) turn(input func(now time.Duration)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer crashOnPanic()
	if n.core == nil {
		return false
	}
	now := n.now()
	input(now)
	n.step(now)
	return true
}

// crashOnPanic keeps a caller that recovers, as net/http does, from going on with a half-changed node.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// try is turn for an input that can fail.
func (n *Node) try(input func(now time.Duration) error) error {
	err := ErrClosed
	n.turn(func(now time.Duration) { err = input(now) })
	return err
}

// look is try for an input that only reads. It spares the step: damage that a read finds can wait
// for the next one, which is never more than a heartbeat away.
func (n *Node) look(input func(now time.Duration) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.core == nil {
		return ErrClosed
	}
	return input(n.now())
}

func (n *Node) step(now time.Duration) {
	due := now
	// What one part does can make another due at once. Twice round spares a wake-up for that.
	for pass := 0; pass < 2 && due <= now; pass++ {
		if n.radio.Deadline() <= now {
			n.radio.Wake(now, n.core)
		}
		n.intake.Resume(now)
		due = min(n.core.Step(now), n.radio.Deadline(), n.intake.Deadline(), now+longestSleep)
	}
	n.radio.Flush()
	if due != n.armed {
		n.armed = due
		n.alarm.Set(due - n.now())
	}

	counted := n.core.Counters()
	n.load.Note(now, counted.FramesSent+counted.FramesReceived+n.bytesRead>>10)

	log := n.core.Ledger()
	if seen := (progress{log.Delivered(), log.Epoch(), log.Revision(), log.Informed(), log.SavingFacts(), log.Behind()}); seen != n.seen {
		n.seen = seen
		if n.changed != nil {
			close(n.changed)
			n.changed = nil
		}
	}
}

func (n *Node) ring() { n.turn(func(time.Duration) { n.armed = -1 }) }
