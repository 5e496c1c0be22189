package cotout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
)

const (
	lookGap = time.Second
	// skipAfter is how stale a node must be before a backlog is left for later. A short one is sooner read in order.
	skipAfter = 15 * time.Second
)

var (
	errEnough    = errors.New("read far enough")
	errReadAgain = errors.New("the picture has lost what it had from a branch")
)

// follower reads a node's stream into a picture: what is new first, and the rest from the newest back.
type follower struct {
	*bridge.Bridge
	picture *picture
	served  *served
	contact *contact
	readers *errgroup.Group
	present present
	history history
	// newestTerm is that of the last update that has been read onward, or nil.
	newestTerm atomic.Pointer[tidecast.Cursor]
	// toldOfReports says that the log has had its notice of routine reports.
	toldOfReports atomic.Bool
}

// follow runs until ctx ends, or the node turns out to be another site's.
func follow(ctx context.Context, b *bridge.Bridge, p *picture, s *served) error {
	b.Node.StopAtUnknownTerm = true
	b.Node.Trouble = func(err error) {
		if err != nil {
			b.Say("%v; retrying", err)
		}
	}
	for told := new(contact); ; bridge.Pause(ctx, bridge.RetryGap) {
		status, err := b.Status(ctx)
		if err != nil {
			return err
		}
		s.load(status.Site)
		p.noteTime(status)
		readers, reading := errgroup.WithContext(ctx)
		f := &follower{Bridge: b, picture: p, served: s, contact: told, readers: readers}
		f.present.start(time.Now(), status)
		f.history.follower = f
		f.history.add(backfill.Span{Through: status.Delivered})
		readers.Go(func() error { return f.judgeTerms(reading) })
		readers.Go(func() error { return f.readOrders(reading, tidecast.Cursor{}) })
		readers.Go(func() error { return f.readOrders(reading, tidecast.Latest) }) // or a new one would wait behind days of old ones
		readers.Go(func() error {
			for bridge.Pause(reading, bridge.RetryGap) {
				s.save()
			}
			return nil
		})
		readers.Go(func() error { return f.keepSearching(reading) })
		readers.Go(func() error { backfill.Survey(reading, &f.history); return nil })
		readers.Go(func() error { return f.history.run(reading) })
		readers.Go(func() error { return f.stayLive(reading, status.Delivered) })
		err = readers.Wait()
		if branch, ok := errors.AsType[*leftAt](err); ok {
			// An honest branch's events were real, and nothing can show that they will not come again, so clients keep them.
			if p.strand(branch.Resume.Seq); branch.Void {
				b.Say("updates after %d were from a post whose key is revoked; withdrawing their events", branch.Resume.Seq)
				p.dropVoid(branch.voidsWord)
			}
		} else if !errors.Is(err, errReadAgain) {
			return err
		}
	}
}

// wordIn is for an update that clients may be sent.
func (f *follower) wordIn(u tidecast.Update) *word {
	if u.Sender != "" && u.Urgent { // a kind of its own, which no stream of positions can hush
		f.Say("update %d is an URGENT report from the crew %q, and ATAK is not shown crews' reports: read it on the map, or with `tidecast subscribe`", u.Cursor.Seq, u.Sender)
	} else if u.Sender != "" && !f.toldOfReports.Swap(true) {
		f.Say("the stream has crews' reports, such as update %d from %q, and ATAK is shown none of them: read them with `tidecast subscribe`", u.Cursor.Seq, u.Sender)
	}
	w := wordIn(u)
	if w != nil {
		f.served.note(u, w.Event)
	}
	return w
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
	newest := f.readOnward(ctx, tidecast.Cursor{Seq: max(delivered, 1) - 1}, nil)
	newest = f.readOnward(ctx, tidecast.Latest, newest)
	for bridge.Pause(ctx, lookGap) {
		status, err := f.Node.Status(ctx)
		if err != nil {
			status = tidecast.Status{}
		}
		f.picture.noteTime(status)
		f.picture.expire()
		if news, stands := f.contact.note(status); news != "" {
			f.picture.announce(news, stands)
		}
		if f.present.note(time.Now(), status); isStale(status, skipAfter) && newest.began.Load() {
			newest = f.readOnward(ctx, tidecast.Latest, newest)
		}
	}
	return ctx.Err()
}

// readOnward, at its first update, leaves what lies between that and the reader before to the history.
func (f *follower) readOnward(ctx context.Context, after tidecast.Cursor, before *onward) *onward {
	reading, cancel := context.WithCancel(ctx)
	last := make(chan tidecast.Cursor, 1)
	o := &onward{stop: func() tidecast.Cursor { cancel(); return <-last }}
	f.readers.Go(func() error {
		defer func() { last <- after }()
		return f.read(reading, f.Node.Subscribe, after, func(u tidecast.Update) bool {
			if before != nil {
				f.history.add(backfill.Span{After: before.stop().Seq, Through: u.Cursor.Seq})
				before = nil
			}
			if o.began.Store(true); u.Cursor.Term != after.Term {
				f.newestTerm.Store(new(termOf(u.Cursor)))
			}
			if w := f.wordIn(u); w != nil {
				f.picture.add(w, f.present.has(time.Now(), u, w.Event))
			}
			after = u.Cursor
			return true
		}, f.history.add)
	})
	return o
}

type subscribeFunc func(context.Context, tidecast.Cursor, func([]tidecast.Update) error) error

// read goes on until take returns false or ctx ends. It passes over a hole, which take gets as an empty update at its end.
func (f *follower) read(ctx context.Context, subscribe subscribeFunc, after tidecast.Cursor, take func(tidecast.Update) bool, hole func(backfill.Span)) error {
	for {
		err := subscribe(ctx, after, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if after = u.Cursor; !take(u) {
					return errEnough
				}
			}
			return nil
		})
		branch, isBranch := errors.AsType[*tidecast.BranchError](err)
		switch problem := apiwire.NewProblem(err); {
		case isBranch:
			return &leftAt{BranchError: branch, cursor: after}
		case problem.Kind == apiwire.UnknownTerm:
			return &leftAt{BranchError: &tidecast.BranchError{}, cursor: after}
		case problem.Kind == apiwire.OtherSite:
			return err
		case errors.Is(err, errEnough), ctx.Err() != nil:
			return nil
		case problem.Kind == apiwire.Hole:
			f.Say("%v; events from the updates between are missing", err)
			if after != tidecast.Latest {
				hole(backfill.Span{After: after.Seq, Through: problem.Resume.Seq})
			}
			if after = *problem.Resume; !take(tidecast.Update{Cursor: after}) {
				return nil
			}
		default:
			f.Say("%v; retrying", err)
			bridge.Pause(ctx, bridge.RetryGap)
		}
	}
}
