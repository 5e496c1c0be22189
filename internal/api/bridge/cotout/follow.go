package cotout

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
)

const lookGap = time.Second

var errReadAgain = errors.New("the picture has lost what it had from a branch")

// follower reads a node's stream into a picture, until the stream leaves a branch. It is the Picture of its backfill.Follower.
type follower struct {
	*bridge.Bridge
	picture *picture
	served  *served
	contact *contact
	readers *errgroup.Group
	present present
	mu      sync.Mutex
	place   backfill.Place
	// newestTerm is that of the last update that has been read onward, or nil.
	newestTerm atomic.Pointer[tidecast.Cursor]
	// toldOfReports says that the log has had its notice of routine reports.
	toldOfReports atomic.Bool
}

// follow runs until ctx ends, or the node turns out to be another site's.
func follow(ctx context.Context, b *bridge.Bridge, p *picture, s *served) error {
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
		f.place = placeAt(status.Delivered)
		readers.Go(func() error { return f.judgeTerms(reading) })
		readers.Go(func() error {
			for bridge.Pause(reading, bridge.RetryGap) {
				s.save()
			}
			return nil
		})
		readers.Go(func() error { return f.keepSearching(reading) })
		readers.Go(func() error {
			return backfill.Follower[tidecast.Update]{Node: f, Picture: f, PassesOn: true}.Run(reading)
		})
		readers.Go(func() error { return f.keepLooking(reading) })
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

// placeAt has the last update read twice. The live reader gets a whole cursor by it, which notices a branch while nothing is new.
func placeAt(delivered uint64) (p backfill.Place) {
	if delivered > 0 {
		p = backfill.Place{Cursor: strconv.FormatUint(delivered-1, 10), Seq: delivered - 1, Gaps: []backfill.Gap{{After: "0", Through: delivered}}}
	}
	return p
}

func (f *follower) WithPlace(use func(*backfill.Place)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use(&f.place)
}

func (f *follower) Skip(cursor string, gone bool) {
	f.WithPlace(func(p *backfill.Place) { p.Skip(cursor, gone) })
}

func (f *follower) Live(u tidecast.Update) {
	if newest := f.newestTerm.Load(); newest == nil || *newest != termOf(u.Cursor) {
		f.newestTerm.Store(new(termOf(u.Cursor)))
	}
	f.add(u, true)
	f.WithPlace(func(p *backfill.Place) { p.Cursor, p.Seq = u.Cursor.String(), u.Cursor.Seq })
}

func (f *follower) Fill(u tidecast.Update) (isNext bool) {
	f.WithPlace(func(p *backfill.Place) { isNext = p.Fill(u.Cursor.Seq, u.Cursor.String()) })
	return isNext
}

func (f *follower) Early(u tidecast.Update) { f.add(u, u.Urgent) }

func (f *follower) HasOrders(bool) {}

func (f *follower) add(u tidecast.Update, mayBeLive bool) {
	if w := f.wordIn(u); w != nil {
		f.picture.add(w, mayBeLive && f.present.has(time.Now(), u, w.Event))
	}
}

func (f *follower) hasReadAll() (all bool) {
	f.WithPlace(func(p *backfill.Place) { all = p.Unread().IsEmpty() })
	return all
}

// keepLooking asks the node how it is, until ctx ends.
func (f *follower) keepLooking(ctx context.Context) error {
	for bridge.Pause(ctx, lookGap) {
		status, err := f.Node.Status(ctx)
		if err != nil {
			status = tidecast.Status{}
		}
		f.present.note(time.Now(), status)
		f.picture.noteTime(status)
		f.picture.expire()
		if news, stands := f.contact.note(status); news != "" {
			f.picture.announce(news, stands)
		}
		if w := status.WaitingFor; w != nil && w.OutOfReach && !f.hasReadAll() {
			f.Say("updates %d to %d are out of this node's reach; their events are missing until it has them", w.First, w.Last)
		}
	}
	return ctx.Err()
}
