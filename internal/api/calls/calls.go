// Package calls lists the calls for help that stand, for a post that may have no screen.
package calls

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
)

const (
	// patience is how long a list waits to be whole.
	patience = 3 * time.Second
	// followGap is how often the newest updates are read while nobody asks.
	followGap = 2 * time.Second
)

var errInDoubt = errors.New(apiwire.CallsInDoubt)

// List has the calls that a node has published or heard.
type List struct {
	node *tidecast.Node
	life context.Context

	mu   sync.Mutex
	fold *fold
}

// New follows a post or a spare until that is closed, so that the list is whole by the time that somebody asks.
func New(node *tidecast.Node) *List {
	life, end := context.WithCancel(context.Background())
	l := &List{node: node, life: life}
	go func() {
		defer end()
		for more := true; more; more = sleep.For(life, followGap) {
			if status, err := node.Status(); err != nil {
				return
			} else if status.Role != "tablet" {
				_ = l.present().readOn(life) // it reads on next time
			}
		}
	}()
	return l
}

// present starts afresh once the stream has left the updates that were read.
func (l *List) present() *fold {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fold == nil || l.fold.life.Err() != nil && l.life.Err() == nil {
		l.fold = newFold(l.life, l.node, patience/3)
	}
	return l.fold
}

func (l *List) isSettled() bool {
	status, err := l.node.Status()
	return err == nil && status.Stranded == 0
}

// nameCallers gives each its present call sign, since the one that it had may now be another crew's.
func (l *List) nameCallers(calls []apiwire.Call) {
	if len(calls) == 0 {
		return
	}
	members, _ := l.node.Members() // a closed node has none
	signs := map[string]string{}
	for _, m := range members {
		if m.Listed && !m.Unsure {
			signs[m.Name] = m.CallSign
		}
	}
	for i, call := range calls {
		if sign, isKnown := signs[call.Sender]; isKnown {
			calls[i].CallSign = sign
		}
	}
}

// Standing has the oldest first, and last those that the post has only heard. Unless it is sure of the list, they are Partial, or if there are none that is an error.
func (l *List) Standing(ctx context.Context) ([]apiwire.Call, error) {
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	// A branch's marks and ends may come long after its calls, which their tablets send again at once. It may also end while the list is read.
	wasSettled, f := l.isSettled(), l.present()
	isWhole := f.awaitWhole(ctx)
	if f.life.Err() != nil {
		f = l.present()
		isWhole = f.awaitWhole(ctx)
	}
	all := f.calls()
	l.nameCallers(all)
	isWhole = isWhole && wasSettled && l.isSettled()
	for i := range all {
		all[i].Partial = !isWhole
	}
	slices.SortStableFunc(all, func(a, b apiwire.Call) int { return cmp.Or(cmp.Compare(a.Seq-1, b.Seq-1), a.Time.Compare(b.Time)) })
	if len(all) == 0 && !isWhole {
		return all, errInDoubt
	}
	return all, nil
}
