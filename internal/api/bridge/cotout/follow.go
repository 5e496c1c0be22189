package cotout

import (
	"context"
	"crypto/ed25519"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/standing"
	"tidecast/internal/host/sleep"
)

const lookGap, reviewGap = time.Second, 100 * time.Millisecond

var errReadAgain = errors.New("the picture may lack a part of what has been read")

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
	// liveFrom is the update after which the live stream has been read without a gap.
	liveFrom uint64
	// newestTerm is that of the last update that has been read onward, or nil.
	newestTerm atomic.Pointer[tidecast.Cursor]
	translator *translator
	judging    sync.Mutex
	courier    *courier
}

// follow runs until ctx ends, or the node turns out to be another site's.
func follow(ctx context.Context, b *bridge.Bridge, p *picture, s *served, c *courier) error {
	var member ed25519.PublicKey // whose picture it is
	for told := new(contact); ; sleep.For(ctx, bridge.RetryGap) {
		status, err := b.Status(ctx)
		if err != nil {
			return err
		}
		s.load(status.Site)
		own := c.identify(ctx)
		if own.Key != nil {
			if member != nil && !member.Equal(own.Key) {
				p.startAfresh()
			}
			member = own.Key
			c.noteAcknowledged(ctx, p)
		}
		p.noteTime(status)
		readers, reading := errgroup.WithContext(ctx)
		f := &follower{Bridge: b, picture: p, served: s, contact: told, readers: readers, courier: c}
		f.translator = &translator{Bridge: b, own: cot.Crew(own.Name), atPost: own.Role == "post" || own.Role == "spare"}
		readers.Go(func() error { return c.awaitMemberOtherThan(reading, own.Key) })
		p.setOwn(f.translator.own)
		f.present.start(time.Now(), status)
		f.place = placeAt(status.Delivered)
		f.liveFrom = f.place.Seq
		f.withJudge(func(j *standing.Judge) { j.SkipTo(f.liveFrom) })
		readers.Go(func() error { return f.judgeTerms(reading) })
		readers.Go(func() error {
			for sleep.For(reading, bridge.RetryGap) {
				s.save()
			}
			return nil
		})
		readers.Go(func() error {
			for sleep.For(reading, lookGap) {
				c.noteAcknowledged(reading, p)
			}
			return nil
		})
		readers.Go(func() error { standing.Follow(reading, b.Node, f.withJudge); return nil })
		readers.Go(func() error {
			for sleep.For(reading, reviewGap) {
				p.reviewAll()
				f.release()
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
	f.WithPlace(func(p *backfill.Place) { p.Skip(cursor, gone); f.liveFrom = p.Seq })
	f.withJudge(func(j *standing.Judge) { j.SkipTo(backfill.SeqOf(cursor)) })
}

func (f *follower) Live(u tidecast.Update) {
	if newest := f.newestTerm.Load(); newest == nil || *newest != termOf(u.Cursor) {
		f.newestTerm.Store(new(termOf(u.Cursor)))
	}
	f.add(u, true)
	f.withJudge(func(j *standing.Judge) { j.Reach(u.Cursor.Seq, u.Subject) })
	f.WithPlace(func(p *backfill.Place) { p.Cursor, p.Seq = u.Cursor.String(), u.Cursor.Seq })
	if u.Urgent {
		f.release()
	}
}

func (f *follower) release() {
	var through uint64
	f.WithPlace(func(p *backfill.Place) {
		if through = backfill.SeqOf(p.Orders.Cursor); through >= f.liveFrom {
			through = max(through, p.Seq)
		}
	})
	f.picture.release(through)
}

func (f *follower) Fill(u tidecast.Update) (isNext bool) {
	f.WithPlace(func(p *backfill.Place) { isNext = p.Fill(u.Cursor.Seq, u.Cursor.String()) })
	return isNext
}

func (f *follower) Early(u tidecast.Update) { f.add(u, u.Urgent) }

func (f *follower) HasOrders(bool) {}

// add leaves to the state what a report on a subject puts on the map, but not what it says in chat.
func (f *follower) add(u tidecast.Update, mayBeLive bool) {
	isValue := u.Sender != "" && u.Subject != ""
	if u.Urgent && u.Sender != "" && u.Sender == string(f.translator.own) {
		f.picture.noteOwnCall(standing.OfWords(u).Call)
	}
	if f.withJudge(func(j *standing.Judge) { j.Read(u) }); isValue && !u.Urgent {
		return
	}
	for _, w := range f.translator.wordsIn(u) {
		if !isValue || w.IsChat() {
			f.served.note(u, w.Event)
			f.picture.add(w, mayBeLive && f.present.has(time.Now(), u, w.Event))
		} else {
			f.picture.noteReturn(w)
		}
	}
}

// addReport takes the latest on a crew's subject.
func (f *follower) addReport(u tidecast.Update) {
	isLive := func(w *word) bool { return f.present.has(time.Now(), u, w.Event) }
	var things, messages []*word
	for _, w := range f.translator.reportWords(u) {
		if f.served.note(u, w.Event); w.IsChat() {
			messages = append(messages, w)
		} else {
			things = append(things, w)
		}
	}
	f.picture.addReport(u.Subject, things, isLive)
	for _, w := range messages {
		f.picture.add(w, isLive(w))
	}
}

func (f *follower) hasReadAll() (all bool) {
	f.WithPlace(func(p *backfill.Place) { all = p.Unread().IsEmpty() })
	return all
}

// keepLooking asks the node how it is, until ctx ends.
func (f *follower) keepLooking(ctx context.Context) error {
	for sleep.For(ctx, lookGap) {
		status, err := f.Node.Status(ctx)
		if err != nil {
			status = tidecast.Status{}
		}
		f.present.note(time.Now(), status)
		f.picture.noteTime(status)
		f.picture.expire()
		f.courier.members.Store(status.HighestMember)
		if news, stands := f.contact.note(status); news != "" {
			f.picture.announce(news, stands)
		}
		if w := status.WaitingFor; w != nil && w.OutOfReach && !f.hasReadAll() {
			f.Say("updates %d to %d are out of this node's reach; their events are missing until it has them", w.First, w.Last)
		}
	}
	return ctx.Err()
}
