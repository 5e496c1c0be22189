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
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

const lookGap, releaseGap = time.Second, 100 * time.Millisecond

// exactPatience is how long values are held back that the state may yet replace. On a slow link it is never exact.
const exactPatience = 3 * time.Second

// follower reads a node's stream into a picture, until the stream leaves a branch. It is the Picture of its backfill.Follower.
type follower struct {
	*bridge.Bridge
	screen  *screen
	picture *picture.Picture
	served  *served
	contact *contact
	readers *errgroup.Group
	source  backfill.Client
	present present
	vetting backfill.Vetting
	// liveFrom is the update after which the live stream has been read without a gap.
	liveFrom atomic.Uint64
	// newestTerm is that of the last update that has been read onward, or nil.
	newestTerm  atomic.Pointer[tidecast.Cursor]
	courier     *courier
	toldOfPlain sync.Once
}

// follow runs until ctx ends, or the node turns out to be another site's.
func follow(ctx context.Context, b *bridge.Bridge, shown *screen, c *courier, newPicture func() *picture.Picture) error {
	var member ed25519.PublicKey // whose picture it is
	for told := new(contact); ; sleep.For(ctx, bridge.RetryGap) {
		status, err := b.Status(ctx)
		if err != nil {
			return err
		}
		shown.with(func() { shown.served.load(status.Site) })
		own := c.identify(ctx)
		if own.Key != nil {
			if member != nil && !member.Equal(own.Key) {
				shown.startAfresh(newPicture())
			}
			member = own.Key
			c.noteAcknowledged(ctx, shown)
		}
		f := &follower{Bridge: b, screen: shown, served: shown.served, contact: told, courier: c}
		f.start(status, cot.Crew(own.Name), own.Role == "post" || own.Role == "spare")
		err = f.run(ctx, own.Key)
		if branch, ok := errors.AsType[*backfill.Branch](err); ok {
			// An honest branch's events were real, and nothing can show that they will not come again, so clients keep them.
			if f.picture.Strand(branch.Resume); branch.Void {
				b.Say("updates after %d were from a post whose key is revoked; withdrawing their events", branch.Resume.Seq)
				f.picture.Withdraw((&leftAt{Branch: branch}).voidsWord)
			}
			shown.refresh()
		} else if !errors.Is(err, errReadAgain) {
			return err
		}
	}
}

// start has the last update read twice. The live reader gets a whole cursor by it, which notices a branch while nothing is new.
func (f *follower) start(status tidecast.Status, own cot.Crew, atPost bool) {
	f.present.start(time.Now(), status)
	f.source = backfill.Client{Client: f.Node, Last: f.present.lastStatus, Tell: f.tellOfTrouble}
	s := f.screen
	s.with(func() {
		f.picture, s.own, s.atPost, s.isLive, s.vet = s.picture, own, atPost, f.present.has, f.vet
	})
	f.picture.SetOwn(string(own))
	f.picture.NoteStatus(status)
	f.screen.noteClocks(status)
	f.picture.WithPlace(func(p *backfill.Place) {
		if *p = (backfill.Place{}); status.Delivered > 0 {
			p.Cursor, p.Seq, p.Gaps = strconv.FormatUint(status.Delivered-1, 10), status.Delivered-1, []backfill.Gap{{After: "0", Through: status.Delivered}}
		}
		f.liveFrom.Store(p.Seq)
	})
}

var errReadAgain = errors.New("the picture may lack a part of what has been read")

func (f *follower) run(ctx context.Context, member ed25519.PublicKey) error {
	f.readers, ctx = errgroup.WithContext(ctx)
	every := func(gap time.Duration, do func()) {
		f.readers.Go(func() error {
			for sleep.For(ctx, gap) {
				do()
			}
			return nil
		})
	}
	every(bridge.RetryGap, f.served.save)
	every(lookGap, func() { f.courier.noteAcknowledged(ctx, f.screen) })
	every(releaseGap, f.release)
	f.readers.Go(func() error { return f.courier.awaitMemberOtherThan(ctx, member) })
	f.readers.Go(func() error { return f.judgeTerms(ctx) })
	f.readers.Go(func() error { f.picture.FollowState(ctx, f.Node, exactPatience, f.passOn); return nil })
	f.readers.Go(func() error { f.picture.FollowHeard(ctx, f.Node.Heard, f.screen.refresh); return nil })
	f.readers.Go(func() error {
		return backfill.Follower{Node: f.source, Picture: f, PassesOn: true, Vetting: &f.vetting}.Run(ctx)
	})
	f.readers.Go(func() error { return f.keepLooking(ctx) })
	return f.readers.Wait()
}

func (f *follower) tellOfTrouble(err error) error {
	if errors.As(err, new(*tidecast.HoleError)) {
		f.Say("%v; events from the updates between are missing", err)
	} else {
		f.Say("%v; retrying", err)
	}
	return nil
}

func (f *follower) vet(w *picture.Word) backfill.Verdict {
	if w.Footing != picture.InStream { // it has no number, or one that means nothing
		return backfill.Recent
	}
	return f.vetting.Of(w.Cursor.Seq, f.picture.HoldingOf(w.Cursor.Seq, w.IsOutOfTurn()))
}

func (f *follower) WithPlace(use func(*backfill.Place)) { f.picture.WithPlace(use) }

func (f *follower) Skip(cursor string, gone bool) {
	f.picture.Skip(cursor, gone)
	f.liveFrom.Store(backfill.SeqOf(cursor))
}

func (f *follower) Live(u tidecast.Update) {
	if newest := f.newestTerm.Load(); newest == nil || *newest != termOf(u.Cursor) {
		f.newestTerm.Store(new(termOf(u.Cursor)))
	}
	r := f.read(u)
	if f.picture.Live(r); u.Urgent {
		f.release()
	}
	f.passOn(r)
}

func (f *follower) Early(u tidecast.Update) {
	r := f.read(u)
	f.picture.Early(r)
	f.passOn(r)
}

func (f *follower) Fill(u tidecast.Update) (isNext bool) {
	f.WithPlace(func(p *backfill.Place) { isNext = p.Fill(u.Cursor.Seq, u.Cursor.String()) })
	return isNext
}

func (f *follower) Holding(seq uint64) backfill.Holding { return f.picture.Holding(seq) }

func (f *follower) HasOrders(bool) {}

func (f *follower) read(u tidecast.Update) picture.Reading {
	r := picture.Read(u)
	for _, err := range r.Bad {
		f.Count(1, "left out a part of update %d: %v", u.Cursor.Seq, err)
	}
	if r.IsPlain && len(u.Body) > 0 {
		f.toldOfPlain.Do(func() {
			f.Say("ATAK is not shown routine updates that have no place, such as update %d: read them with `tidecast subscribe`", u.Cursor.Seq)
		})
	}
	return r
}

// passOn is due once the picture has a reading.
func (f *follower) passOn(r picture.Reading) {
	if len(r.Words) > 0 {
		f.served.noteTerms(r.Update)
	}
	f.screen.refresh()
}

func (f *follower) release() {
	place, _ := f.picture.Progress()
	through := backfill.SeqOf(place.Orders.Cursor)
	if through >= f.liveFrom.Load() {
		through = max(through, place.Seq)
	}
	f.screen.look(through)
}

func (f *follower) hasReadAll() bool {
	place, _ := f.picture.Progress()
	return place.Unread().IsEmpty()
}

// keepLooking asks the node how it is, until ctx ends.
func (f *follower) keepLooking(ctx context.Context) error {
	for sleep.For(ctx, lookGap) {
		status, err := f.Node.Status(ctx)
		if err != nil {
			status = tidecast.Status{}
		}
		f.present.note(time.Now(), status)
		f.picture.NoteStatus(status)
		f.screen.noteClocks(status)
		f.courier.members.Store(status.HighestMember)
		f.contact.mayBeLate = !f.picture.MayBeAt().IsZero()
		if news, stands := f.contact.note(status); news != "" {
			f.screen.announce(news, stands)
		}
		if w := status.WaitingFor; w != nil && w.OutOfReach && !f.hasReadAll() {
			f.Say("updates %d to %d are out of this node's reach; their events are missing until it has them", w.First, w.Last)
		}
	}
	return ctx.Err()
}
