package backfill

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// node serves what it holds at once, and each other update after fetchTime, or never if that is 0.
type node struct {
	mu        sync.Mutex
	unread    Set
	gaps      []Span
	fetchTime time.Duration
	tells     bool

	steps                []Span
	waiting              Span
	waitBegan, waitEnded time.Time
	longestWait          time.Duration
}

func (n *node) Unread() Set {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.unread
}

func (n *node) Awaited() (span Span) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.tells && time.Since(n.waitBegan) >= time.Second {
		span = n.waiting
	}
	return span
}

func (n *node) Read(ctx context.Context, step Span) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.steps = append(n.steps, step)
	for at := step.After; at < step.Through; n.unread = n.unread.Without(Span{step.After, at}) {
		held := step.Through
		for _, gap := range n.gaps {
			if at < gap.Through {
				held, n.waiting = min(held, max(at, gap.After)), Span{at, gap.Through}
				break
			}
		}
		if held == at && !n.fetch(ctx) {
			break
		}
		at = max(held, at+1)
	}
	n.waiting = Span{}
	return nil
}

func (n *node) fetch(ctx context.Context) (came bool) {
	if time.Since(n.waitEnded) > time.Second {
		n.waitBegan = time.Now()
	}
	var fetched <-chan time.Time
	if n.fetchTime > 0 {
		fetched = time.After(n.fetchTime)
	}
	n.mu.Unlock()
	select {
	case <-fetched:
		came = true
	case <-ctx.Done():
	}
	n.mu.Lock()
	n.waitEnded, n.longestWait = time.Now(), max(n.longestWait, time.Since(n.waitBegan))
	return came
}

// run reads until only so many updates are unread, and returns how long that took.
func run(t *testing.T, n *node, left uint64) time.Duration {
	began := time.Now()
	for r := New(n); n.Unread().spans.Count() > left; {
		if err := r.Step(t.Context()); err != nil || time.Since(began) > time.Hour {
			t.Fatalf("with the gaps %v, %v is unread: %v", n.gaps, n.unread, err)
		}
	}
	return time.Since(began)
}

func TestWhatANodeHoldsIsReadWhateverIsOutOfReach(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			r, n := rand.New(rand.NewPCG(seed, 0)), &node{tells: true}
			length := func() uint64 { return 1 + r.Uint64N(1<<r.IntN(21)) }
			end, lacked := length()-1, uint64(0)
			for range 1 + r.IntN(3) {
				gap := Span{end, end + length()}
				n.gaps, lacked, end = append(n.gaps, gap), lacked+gap.Through-gap.After, gap.Through+length()
			}
			n.unread = Set{}.With(Span{0, end})
			if took := run(t, n, lacked); took > 30*time.Second {
				t.Errorf("with the gaps %v it took %v", n.gaps, took)
			}
		})
	}
}

func TestWhatFollowsAGapIsFoundThoughTheNodeTellsOfAnotherReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took := run(t, &node{unread: Set{}.With(Span{0, 322}), gaps: []Span{{0, 300}}}, 300); took > 5*time.Minute {
			t.Errorf("it took %v", took)
		}
	})
}

func TestSlowHistoryIsReadInShortTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{unread: Set{}.With(Span{0, 200}), gaps: []Span{{0, 200}}, fetchTime: 2 * time.Second, tells: true}
		if run(t, n, 0); n.longestWait > 15*time.Second {
			t.Errorf("the node saw a reader wait for %v", n.longestWait)
		}
	})
}

func TestHistoryIsReadFromTheNewestBack(t *testing.T) {
	n := &node{unread: Set{}.With(Span{0, 2*StepUpdates + 1})}
	if run(t, n, 0); len(n.steps) != 3 || n.steps[0].After != StepUpdates+1 || n.steps[2] != (Span{0, 1}) {
		t.Errorf("the steps were %v", n.steps)
	}
}

func TestASlowMachineReadsAllOfAStepBeforeAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 3 * StepUpdates
		n := &node{unread: Set{}.With(Span{0, total}), gaps: []Span{{0, total}}, fetchTime: 4 * time.Millisecond}
		if run(t, n, total-StepUpdates); n.unread.newest(total) != (Span{0, total - StepUpdates}) || n.longestWait > 15*time.Second {
			t.Errorf("it has left %v unread, in turns of up to %v", n.unread, n.longestWait)
		}
	})
}
