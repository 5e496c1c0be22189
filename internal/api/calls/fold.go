package calls

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/picture"
	"tidecast/internal/host/sleep"
)

const (
	// firstStep is how many updates of the history are read first. Each step back is twice as long as the last.
	firstStep = 1024
	// holeGap is how often a step with a hole is tried again.
	holeGap = 2 * time.Second
	lookGap = 10 * time.Millisecond
)

// fold gives a picture all that bears on calls in one history: what is heard, what is new, and the rest from the newest back.
type fold struct {
	node    *tidecast.Node
	picture *picture.Picture
	// life ends when the stream leaves that history.
	life context.Context
	end  context.CancelFunc
	// A reader that has taken stuckAfter holds up the others no longer.
	stuckAfter time.Duration
	// unread counts the readers that have yet to give the picture what was there before them.
	unread atomic.Int64

	mu sync.Mutex
	// after is where the new updates begin.
	after tidecast.Cursor
	// numbers has what each call was first listed under, so that a tracker's repeat cannot change that while somebody types it.
	numbers map[tidecast.Name]uint64
}

func newFold(ctx context.Context, node *tidecast.Node, stuckAfter time.Duration) *fold {
	f := &fold{node: node, picture: picture.New(), stuckAfter: stuckAfter}
	f.life, f.end = context.WithCancel(ctx)
	f.unread.Add(1)
	go f.picture.FollowHeard(f.life, f.listen(sync.OnceFunc(func() { f.unread.Add(-1) })), func() {})
	f.leap()
	return f
}

func (f *fold) listen(isCurrent func()) picture.Listen {
	return func(ctx context.Context, take func(tidecast.HeardReport) error) error {
		for r, err := range f.node.Heard(ctx) {
			if err != nil {
				return err
			} else if r.Heard == tidecast.HeardCurrent {
				isCurrent()
			} else if r.Heard != tidecast.HeardWaiting || picture.ReadHeard(r.Update).BearsOnCalls() {
				_ = take(r) // it never fails
			}
		}
		return nil
	}
}

// awaitWhole reports whether the picture has had all that the node had accepted or heard when it was called.
func (f *fold) awaitWhole(ctx context.Context) bool {
	for f.life.Err() == nil {
		if f.readOn(ctx) && f.unread.Load() == 0 {
			return true
		} else if !sleep.For(ctx, lookGap) {
			break
		}
	}
	return false
}

// readOn reports whether it has caught up. If it has not, it leaves what it lacks to the history, so that no new call waits behind that.
func (f *fold) readOn(ctx context.Context) (isCaughtUp bool) {
	ctx, stop := context.WithTimeout(ctx, f.stuckAfter)
	defer stop()
	f.mu.Lock()
	after := f.after
	f.mu.Unlock()
	after, err := f.read(ctx, after, func(tidecast.Cursor) bool { return false })
	f.mu.Lock()
	if after.Seq > f.after.Seq {
		f.after = after
	}
	f.mu.Unlock()
	if err != nil && f.life.Err() == nil {
		f.leap()
	}
	return err == nil
}

// leap goes to the newest update, unless the stream has left the last place.
func (f *fold) leap() {
	f.mu.Lock()
	defer f.mu.Unlock()
	newest, err := f.node.Newest()
	if err != nil || newest.Seq <= f.after.Seq {
		return
	} else if f.after.Seq > 0 {
		if _, err := f.node.Peek(f.after); errors.As(err, new(*tidecast.BranchError)) {
			f.end()
			return
		}
	}
	f.unread.Add(1)
	go f.readBack(f.after.Seq, newest.Seq)
	f.after = newest
}

// readBack goes from the newest, so that it seldom has a call without its mark or its end.
func (f *fold) readBack(after, through uint64) {
	defer f.unread.Add(-1)
	for step := uint64(firstStep); through > after && f.life.Err() == nil; step *= 2 {
		from, moved := through-min(step, through-after), make(chan struct{}, 1)
		f.unread.Add(1)
		go f.readStep(from, through, moved)
		for isMoving := true; isMoving; {
			select {
			case _, isMoving = <-moved:
			case <-time.After(f.stuckAfter):
				isMoving = false
			}
		}
		through = from
	}
}

// readStep reads on past a hole, and comes back to it until it is mended. It closes moved when it is done.
func (f *fold) readStep(after, through uint64, moved chan struct{}) {
	defer close(moved)
	isDone := func(at tidecast.Cursor) bool { sleep.Wake(moved); return at.Seq >= through }
	for from := (tidecast.Cursor{Seq: after}); ; {
		reached, err := f.read(f.life, from, isDone)
		if err == nil {
			f.unread.Add(-1)
			return
		}
		for hole, isHole := errors.AsType[*tidecast.HoleError](err); isHole && hole.Resume.Seq < through; hole, isHole = errors.AsType[*tidecast.HoleError](err) {
			_, err = f.read(f.life, hole.Resume, isDone)
		}
		if from = reached; !sleep.For(f.life, holeGap) {
			return
		}
	}
}

// read returns no error once it has caught up, or is done. A branch ends the fold.
func (f *fold) read(ctx context.Context, after tidecast.Cursor, isDone func(tidecast.Cursor) bool) (tidecast.Cursor, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	reader, isCaughtUp := f.node.NewReader(after).OnlyUrgent().WithEnds(), false
	reader.CaughtUp = func(is bool) {
		if isCaughtUp = is; is {
			stop()
		}
	}
	for {
		updates, err := reader.Read(ctx)
		for _, u := range updates {
			if r := picture.Read(u); r.BearsOnCalls() {
				f.picture.Early(r)
			}
		}
		if errors.As(err, new(*tidecast.BranchError)) {
			f.end()
		}
		if isCaughtUp || err == nil && isDone(reader.Cursor()) {
			return reader.Cursor(), nil
		} else if err != nil {
			return reader.Cursor(), err
		}
	}
}

func (f *fold) calls() []apiwire.Call {
	f.mu.Lock()
	defer f.mu.Unlock()
	all, numbers := []apiwire.Call{}, map[tidecast.Name]uint64{}
	keys, _ := f.picture.Keys()
	for _, key := range keys {
		for _, one := range f.picture.Calls(f.picture.Look(key)) {
			numbers[one.Series] = cmp.Or(f.numbers[one.Series], one.Cursor.Seq)
			call := apiwire.Call{Seq: numbers[one.Series], Name: one.Mark, Sender: one.Sender, CallSign: one.Caller(), Time: one.Time, Text: one.SOSWords()}
			if len(one.Answers) > 0 {
				call.Seen = one.Answers[0].Time
			}
			all = append(all, call)
		}
	}
	f.numbers = numbers
	return all
}
