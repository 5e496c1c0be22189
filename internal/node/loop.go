package node

import (
	"fmt"
	"runtime/debug"
	"time"

	"tidecast/internal/host/threads"
)

const (
	// The ledger's timers and the readers both read the disk while they hold the loop. After a turn longer than
	// longTurn, each rests for restFactor times as long. So the links keep a third of the time on any disk.
	longTurn, restFactor = 10 * time.Millisecond, 2
	// longestRest bounds that, since the process may have been stopped during the turn.
	longestRest = 2 * time.Second
)

// restAfter does some work, and returns the end of the rest that it needs, or 0. Work that has read nothing
// was long only because the machine is busy, and a rest would add to the delay.
func (n *Node) restAfter(work func()) time.Duration {
	began, reads := n.now(), n.folder.Reads()
	if work(); n.folder.Reads() == reads {
		return 0
	}
	ended := n.now()
	if ended-began < longTurn {
		return 0
	}
	return ended + min(restFactor*(ended-began), longestRest)
}

// progress changes whenever a waiting reader may have something new to hear.
type progress struct {
	delivered, marked, urgent, epoch, revision uint64
	informed, listening                        bool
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

// stepCore returns when the core is next due.
func (n *Node) stepCore(now time.Duration) (due time.Duration) {
	if now < n.restUntil || now < n.core.Ledger().Deadline() {
		return n.core.Step(now)
	}
	n.restUntil = n.restAfter(func() { due = n.core.Step(now) })
	n.core.RestLedger(n.restUntil)
	return due
}

func (n *Node) step(now time.Duration) {
	if now >= n.secondAt {
		n.secondAt = now.Truncate(time.Second) + time.Second
		n.second.fire()
		n.readers.noteDelivered(n.core.Ledger().Delivered())
	}
	due := now
	// What one part does can make another due at once. Twice round spares a wake-up for that.
	for pass := 0; pass < 2 && due <= now; pass++ {
		if n.radio.Deadline() <= now {
			n.radio.Wake(now, n.core)
		}
		n.intake.Resume(now)
		due = min(n.stepCore(now), n.radio.Deadline(), n.intake.Deadline(), n.secondAt)
	}
	n.radio.Flush()
	counted := n.core.Counters()
	if was := n.naps.on; n.napper != nil {
		if due = n.naps.plan(now, due, counted.FramesReceived, n.core.MayNap); n.naps.on != was {
			n.napper.Nap(n.naps.on)
		}
	}
	if due != n.armed {
		n.armed = due
		n.alarm.Set(due - n.now())
	}

	n.load.Note(now, counted.FramesSent+counted.FramesReceived+n.bytesRead>>10+n.pipelines*threads.RequestWork)

	n.giveCursor()
	n.noteHeard()
	log := n.core.Ledger()
	if seen := (progress{log.Delivered(), log.MarkedPackets(), log.UrgentNews(), log.Epoch(), log.Revision(), log.Informed(), log.Listens()}); seen != n.seen {
		n.seen = seen
		n.changed.fire()
	}
}

// nextSecond is closed at the next whole second of the node's clock. Links beat then, so unlike a timer it adds no wake-up.
func (n *Node) nextSecond() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.second.next()
}

// signal wakes those who wait for something on the loop. It costs nothing while none do.
type signal struct{ waited chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.waited == nil {
		s.waited = make(chan struct{})
	}
	return s.waited
}

func (s *signal) fire() {
	if s.waited != nil {
		close(s.waited)
		s.waited = nil
	}
}

func (n *Node) ring() {
	n.turn(func(now time.Duration) {
		n.naps.rang(now)
		if n.armed = -1; n.naps.on {
			n.naps.flooded = n.napper.Collect(now, n.core)
		}
	})
}
