package bridge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/cot"
	"tidecast/internal/base/mailbox"
)

const (
	// historyStep is how many updates of history are read at a time, from the newest back.
	historyStep = 1024
	// stepTime keeps a step that a node cannot fetch, being cut off, from holding up those that it has.
	stepTime = 5 * time.Second
	// holeRetry is how often the node is asked again for history that it lacked.
	holeRetry = 15 * time.Second
	// liveWithin is how stale a node may be for what it delivers to count as live.
	liveWithin = 5 * time.Second
	// skipAfter is how stale it must be before a backlog is left for later. A short one is sooner read in order.
	skipAfter = 15 * time.Second
)

var errEnough = errors.New("read far enough")

// follower reads a node's stream into a picture: what is new first, and the rest from the newest back.
type follower struct {
	*Bridge
	picture *picture
	readers *errgroup.Group
	behind  atomic.Bool
	unread  *mailbox.Box[span]
}

// span is the updates after a cursor, and up to a number.
type span struct {
	after   tidecast.Cursor
	through uint64
}

// follow runs until ctx ends.
func (b *Bridge) follow(ctx context.Context, p *picture) error {
	b.Node.Trouble = func(err error) {
		if err != nil {
			b.say("%v; retrying", err)
		}
	}
	for ; ; pause(ctx, retryGap) {
		status, err := b.status(ctx)
		if err != nil {
			return err
		}
		readers, ctx := errgroup.WithContext(ctx)
		f := follower{Bridge: b, picture: p, readers: readers, unread: mailbox.New[span]()}
		f.behind.Store(isStale(status, liveWithin))
		f.unread.Put(span{through: status.Delivered})
		readers.Go(func() error { return f.readHistory(ctx) })
		readers.Go(func() error { return f.stayLive(ctx, status.Delivered) })
		// A stranded branch's events were real, and their places lose to the new term's, so they may stay.
		if err := readers.Wait(); !errors.As(err, new(*tidecast.BranchError)) {
			return err
		}
	}
}

func isStale(s tidecast.Status, limit time.Duration) bool {
	if s.LiveStale != nil {
		return *s.LiveStale > limit.Seconds()
	}
	return s.NeverCurrent || s.Stale > limit.Seconds()
}

// onward is a reader that goes forward until another overtakes it.
type onward struct {
	stop  func() (last tidecast.Cursor)
	began atomic.Bool // it has had an update
}

// stayLive starts a reader of the latest, and another whenever the node has fallen behind, so that
// clients do not sit through a backlog. Until that has its first update, the one before goes on in order.
func (f *follower) stayLive(ctx context.Context, delivered uint64) error {
	// Reading the last update again gives a whole cursor, which notices a branch while nothing is new.
	newest := f.readOnward(ctx, tidecast.Cursor{Seq: max(delivered, 1) - 1}, delivered, nil)
	newest = f.readOnward(ctx, tidecast.Latest, 0, newest)
	for pause(ctx, time.Second) {
		status, err := f.Node.Status(ctx)
		f.behind.Store(err != nil || isStale(status, liveWithin))
		if (err != nil || isStale(status, skipAfter)) && newest.began.Load() {
			newest = f.readOnward(ctx, tidecast.Latest, 0, newest)
		}
	}
	return ctx.Err()
}

// readOnward takes no update up to old for live. At its first, it leaves what lies before that to the history.
func (f *follower) readOnward(ctx context.Context, after tidecast.Cursor, old uint64, before *onward) *onward {
	reading, cancel := context.WithCancel(ctx)
	last := make(chan tidecast.Cursor, 1)
	o := &onward{stop: func() tidecast.Cursor { cancel(); return <-last }}
	f.readers.Go(func() error {
		defer func() { last <- after }()
		err := f.read(reading, after, func(u tidecast.Update) bool {
			if before != nil {
				f.handOver(before.stop(), u.Cursor)
				before = nil
			}
			o.began.Store(true)
			if event, ok := eventIn(u); ok {
				f.picture.add(event, u.Place(), u.Cursor.Seq > old && !u.Recovered && !f.behind.Load())
			}
			after = u.Cursor
			return true
		}, func(lacking span) { f.unread.Put(lacking) })
		if reading.Err() != nil {
			return nil
		}
		return err
	})
	return o
}

// handOver has the updates read that lie between one reader's last and the next one's first. That
// is read again, so that a last one on a branch is noticed even where nothing lies between.
func (f *follower) handOver(last, first tidecast.Cursor) {
	if last.Seq < first.Seq {
		f.unread.Put(span{last, first.Seq})
	} else if last.Term != first.Term {
		f.readers.Go(func() error { return new(tidecast.BranchError) })
	}
}

// read goes on until take returns false. It passes over what the node lacks, and reports what may yet come.
func (f *follower) read(ctx context.Context, after tidecast.Cursor, take func(tidecast.Update) bool, hole func(span)) error {
	for {
		err := f.Node.Subscribe(ctx, after, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if after = u.Cursor; !take(u) {
					return errEnough
				}
			}
			return nil
		})
		switch problem := apiwire.NewProblem(err); {
		case errors.Is(err, errEnough):
			return nil
		case problem.Kind != apiwire.Hole:
			return err
		default:
			f.say("%v; events from the updates between are missing", err)
			if after != tidecast.Latest {
				hole(span{after, problem.Resume.Seq})
			}
			if after = *problem.Resume; !take(tidecast.Update{Cursor: after}) {
				return nil
			}
		}
	}
}

// readHistory goes from the newest back, so that clients get each uid's latest event first, and no other.
func (f *follower) readHistory(ctx context.Context) error {
	var spans, lacking []span
	retry := time.NewTicker(holeRetry)
	defer retry.Stop()
	for {
		if len(spans) == 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-retry.C:
				slices.Reverse(lacking)
				spans, lacking = lacking, nil
			case <-f.unread.Ready():
			}
		}
		if spans = append(spans, f.unread.Take(nil)...); len(spans) == 0 {
			continue
		}
		step := spans[len(spans)-1]
		if spans = spans[:len(spans)-1]; step.through > step.after.Seq+historyStep {
			spans = append(spans, span{step.after, step.through - historyStep})
			step.after = tidecast.Cursor{Seq: step.through - historyStep}
		}
		if complete, err := f.readStep(ctx, step); err != nil {
			return err
		} else if !complete {
			lacking = append(lacking, step)
		}
	}
}

func (f *follower) readStep(ctx context.Context, step span) (complete bool, err error) {
	if step.through == 0 {
		return true, nil
	}
	turn, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for pause(turn, stepTime) && !f.behind.Load() {
		}
		cancel()
	}()
	var found []word
	complete = true
	err = f.read(turn, step.after, func(u tidecast.Update) bool {
		if event, ok := eventIn(u); ok {
			found = append(found, word{event, u.Place()})
		}
		return u.Cursor.Seq < step.through
	}, func(span) { complete = false })
	for _, w := range slices.Backward(found) {
		f.picture.add(w.Event, w.place, false)
	}
	if turn.Err() != nil {
		return false, ctx.Err()
	}
	return complete, err
}

// eventIn returns the event that an update is, if it is one.
func eventIn(u tidecast.Update) (cot.Event, bool) {
	event, err := cot.Parse(u.Body)
	return event, err == nil && !event.IsControl()
}
