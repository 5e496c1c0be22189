package livemap

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/host/sleep"
)

const (
	retryGap = 250 * time.Millisecond
	// askGap is how often the node is asked about a cursor. A reader that asked without a break would be given the links.
	askGap = 2 * time.Second
	// holderPatience is how long an update waits for the node to say whose term it is of.
	holderPatience = time.Second
)

// follower reads a node's stream into an atlas.
type follower struct {
	node   node
	atlas  *atlas
	health *health
}

// follow goes on until ctx ends or the node refuses for good. It outlasts the node's restarts.
func (f follower) follow(ctx context.Context) error {
	for {
		readers, reading := errgroup.WithContext(ctx)
		readers.Go(func() error {
			return backfill.Follower{Node: f.source(), Picture: f, Vetting: f.health.vetting}.Run(reading)
		})
		readers.Go(func() error { f.atlas.picture.FollowState(reading, f.node, 0, f.atlas.noteRead); return nil })
		readers.Go(func() error { f.atlas.picture.FollowHeard(reading, f.node.Heard, func() {}); return nil })
		readers.Go(func() error { return f.keepAsking(reading) })
		err := readers.Wait()
		branch, isBranch := errors.AsType[*backfill.Branch](err)
		if !isBranch {
			return err
		}
		log.Printf("%v; reading the stream again", branch)
		f.atlas.rewind(branch.Resume.String())
		f.seekVerdicts(ctx) // before anything new can take the place of a thief's alert
		sleep.For(ctx, retryGap)
	}
}

func (f follower) source() backfill.Client {
	return backfill.Client{Client: f.node.Client, Last: f.health.node, Meet: f.learnHolder, Tell: func(err error) error {
		if errors.Is(err, client.ErrUnreachable) || errors.As(err, new(*tidecast.HoleError)) { // which the page tells of
			return nil
		}
		return fmt.Errorf("%w; if it has a token, give that in $TIDECAST_TOKEN, or with --token-file", err)
	}}
}

// A follower is the Picture of its backfill.Follower.

func (f follower) WithPlace(use func(*backfill.Place)) { f.atlas.picture.WithPlace(use) }
func (f follower) Skip(cursor string, gone bool)       { f.atlas.picture.Skip(cursor, gone) }
func (f follower) Holding(seq uint64) backfill.Holding { return f.atlas.picture.Holding(seq) }
func (f follower) HasOrders(all bool)                  { f.health.setHasOrders(all) }
func (f follower) Live(u tidecast.Update)              { f.add(u, f.atlas.picture.Live) }
func (f follower) Early(u tidecast.Update)             { f.add(u, f.atlas.picture.Early) }

func (f follower) Fill(u tidecast.Update) (isUnread bool) {
	f.add(u, func(r picture.Reading) { isUnread = f.atlas.picture.Fill(r) })
	return isUnread
}

func (f follower) add(u tidecast.Update, put func(picture.Reading)) {
	r := picture.Read(u)
	put(r)
	f.atlas.noteRead(r)
}

// learnHolder comes before a term's first alert, since the node may forget whose term that was before its post is revoked.
func (f follower) learnHolder(ctx context.Context, of tidecast.Cursor) {
	if f.atlas.picture.Holder(of, nil) == nil {
		asking, cancel := context.WithTimeout(ctx, holderPatience)
		defer cancel()
		holder, _ := f.node.Holder(asking, of, nil) // it is asked again
		f.atlas.picture.Holder(of, holder.Key)
	}
}

// keepAsking asks the node about the cursors from which nothing reads on. Its only error is a *backfill.Branch.
func (f follower) keepAsking(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep.For(ctx, askGap) {
		for _, tip := range f.atlas.picture.TipsRead() {
			f.learnHolder(ctx, tip)
			// The node checks the live reader's own cursor anyway, and an urgent reader's beyond it.
			if cursor, seq := f.atlas.position(); tip.String() == cursor || tip.Seq > seq {
				continue
			} else if goesOn, branch := f.source().Ask(ctx, tip, f.atlas.picture.Holder(tip, nil), retryGap); branch != nil {
				return branch
			} else if goesOn {
				f.atlas.picture.SettleTip(tip)
			}
		}
		f.seekVerdicts(ctx)
	}
	return nil
}
