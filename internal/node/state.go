package node

import (
	"context"
	"errors"
	"iter"
	"time"

	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

var errStateTooSlow = errors.New("the state changed too much while slow readers were reading it: read it again")

// State is the latest update of each subject that has not been removed and has not expired.
type State struct {
	// Values are in the order of their subjects.
	Values []Update
	// Cursor is the last update that it takes account of. Subscribe after it for all that follow.
	Cursor Cursor
	// Partial says that some updates are lost or out of reach, so that values may be old or missing.
	Partial bool
}

// EventKind is what an Event says.
type EventKind string

const (
	// Value gives a subject's latest update. If that Removes, the subject was removed or has expired, by the update's Cursor.
	Value EventKind = "value"
	// Whole says that the values so far cover every subject, though some may be out of date. If it has a Cursor, none is older than it was then.
	Whole EventKind = "whole"
	// Exact says that they are the State at the event's Cursor.
	Exact EventKind = "exact"
	// Reset says to forget them all, as when they were of a branch that is now stranded. The right ones follow.
	Reset EventKind = "reset"
)

// Event is one step in reading the state.
type Event struct {
	Kind EventKind
	// Update is whole for a Value, and otherwise has at most its Cursor.
	Update
	// Partial is as in State.
	Partial bool
}

func (n *Node) State(ctx context.Context, prefix string) (state State, _ error) {
	for event, err := range n.StateEvents(ctx, prefix) {
		if err != nil {
			return State{}, err
		}
		state.Add(event)
	}
	return state, nil
}

func (n *Node) StateBytes() (size int, err error) {
	err = n.look(func(time.Duration) error {
		size = n.core.Ledger().TableWeight()
		return nil
	})
	return size, err
}

// Add takes in the next of Node.StateEvents.
func (s *State) Add(event Event) {
	switch event.Kind {
	case Value:
		s.Values = append(s.Values, event.Update)
	case Reset:
		*s = State{}
	case Whole, Exact:
		s.Cursor, s.Partial = event.Cursor, event.Partial
	}
}

func (n *Node) StateEvents(ctx context.Context, prefix string) iter.Seq2[Event, error] {
	return n.watch(ctx, ledger.Watch{Prefix: prefix, OnlyExact: true})
}

func (n *Node) Watch(ctx context.Context, prefix string) iter.Seq2[Event, error] {
	return n.watch(ctx, ledger.Watch{Prefix: prefix})
}

func (n *Node) watch(ctx context.Context, place ledger.Watch) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for w := (watcher{turns: n.NewReader(Latest), place: core.TableWatch{Watch: place}}); w.told.Kind != Exact || !place.OnlyExact; {
			news, err := w.next(ctx)
			if err != nil {
				yield(Event{}, err)
				return
			}
			if !w.tell(ctx, news, yield) {
				return
			}
			if place.OnlyExact && w.told.Kind != Exact && w.place.MustStartAgain() { // such a reader expects no Reset
				yield(Event{}, errStateTooSlow)
				return
			}
		}
	}
}

type watcher struct {
	turns *Reader // which reads nothing
	place core.TableWatch
	told  Event  // the last
	whole bool   // it has said so, since the last Exact or Reset
	paged uint64 // as it was last told

	// Unless both are nil, one of these comes before its next turn.
	changed <-chan struct{}
	poll    <-chan time.Time
}

func (w *watcher) next(ctx context.Context) (news ledger.TableNews, _ error) {
	n := w.turns.node
	if w.changed != nil {
		select {
		case <-w.changed:
		case <-w.poll:
		case <-ctx.Done():
		case <-n.life.Done():
		}
	}
	if w.changed, w.poll = nil, nil; ctx.Err() != nil {
		return news, ctx.Err()
	}
	err := w.turns.takeTurn(ctx, func(now time.Duration) (busy bool, _ error) {
		if w.place.Unheard = (time.Time{}); !n.core.Touch(now).Live {
			w.place.Unheard = n.core.Ledger().PostNow(now)
		}
		news = n.core.ReadTable(now, &w.place, w.turns.turnIsOver)
		if !news.Paused {
			if w.changed = n.changed.next(); news.Behind || n.seen.listening {
				w.poll = time.After(gapPoll)
			} else if news.Expires {
				w.poll = time.After(time.Second)
			}
		}
		if n.core.Ledger().Deadline() <= now {
			n.step(now) // there are packets to fetch for it
		}
		return news.Paused, nil
	})
	if err == nil && news.Exact {
		err = n.awaitTold(ctx, Cursor(news.Cursor))
	}
	return news, err
}

// tell reports whether the caller wants more.
func (w *watcher) tell(ctx context.Context, news ledger.TableNews, yield func(Event, error) bool) bool {
	say := func(event Event) bool {
		w.told, w.whole = event, event.Kind == Whole || w.whole && event.Kind == Value
		return yield(event, nil)
	}
	if news.Reset && !say(Event{Kind: Reset}) {
		return false
	}
	stint := 0
	for u := range news.Updates() {
		if stint += valueBytes + len(u.Body); stint > stintBytes {
			stint = 0
			w.turns.node.giveWay(ctx)
		}
		if w.turns.node.noteOrder(u); !say(Event{Kind: Value, Update: w.turns.node.updateFor(u)}) {
			return false
		}
	}
	if w.place.MustStartAgain() {
		w.changed = nil
		return true
	}
	isNewlyPaged := news.Paged > 0 && (news.Paged != w.paged || news.Reset) && !w.place.OnlyExact
	switch w.paged = news.Paged; {
	case news.Exact && (w.told.Kind != Exact || w.told.Partial != news.Partial):
		return say(Event{Kind: Exact, Update: Update{Cursor: Cursor(news.Cursor)}, Partial: news.Partial})
	case isNewlyPaged && w.told.Kind != Exact:
		return say(Event{Kind: Whole, Update: Update{Cursor: Cursor(news.PagedTo)}, Partial: news.Partial})
	case news.Whole && !w.whole && w.told.Kind != Exact:
		return say(Event{Kind: Whole, Partial: news.Partial})
	}
	return true
}
