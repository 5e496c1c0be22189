package main

import (
	"context"
	"errors"
	"log"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// longHistory is how many updates behind its node the map goes to the latest, and reads the rest later.
	longHistory = 10_000
	retryGap    = 250 * time.Millisecond
	// gapPatience is how long it waits for an update while the node has later ones.
	gapPatience = 2 * time.Second
	// A gap is read for gapTurn, so that one which the node is still fetching does not hold up the others.
	gapTurn = 5 * time.Second
	// goneRetry is how often the node is asked again for history that it lacked.
	goneRetry = time.Minute
)

var errOtherSite = errors.New("it is another site's map: remove it, or give another --state")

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
		readers.Go(func() error { return f.readLive(reading) })
		readers.Go(func() error { return f.readGaps(reading) })
		switch r, refused := errors.AsType[*refusal](readers.Wait()); {
		case !refused:
			return nil
		case r.Kind == "branch":
			log.Printf("%s; reading the stream again", r.Reason)
			f.atlas.rewind(r.Resume)
			pause(ctx, retryGap)
		case r.Kind == "other_site":
			return errOtherSite
		default:
			return r
		}
	}
}

func (f follower) readLive(ctx context.Context) error {
	for ctx.Err() == nil {
		cursor, seq := f.atlas.position()
		connection, hangUp := context.WithCancel(ctx)
		events, err := f.node.subscribe(connection, cursor)
		switch r, refused := errors.AsType[*refusal](err); {
		case refused && r.isGap() && seqOf(r.Resume) > seq:
			f.atlas.skip(r.Resume, true)
		case refused && !r.isGap():
			hangUp()
			return r
		case err != nil:
			pause(ctx, retryGap)
		default:
			// Only now is the cursor known to be of this node's history, and safe to leave behind.
			latest := make(chan uint64, 1)
			go func() {
				latest <- f.awaitLeap(connection)
				hangUp()
			}()
			eachUpdate(events, func(u update) bool {
				f.atlas.apply(u)
				return true
			})
			hangUp()
			_, seq := f.atlas.position()
			if last := <-latest; last > seq+1 {
				f.atlas.skip(strconv.FormatUint(last-1, 10), false)
			} else {
				pause(ctx, retryGap)
			}
		}
		hangUp()
	}
	return nil
}

// awaitLeap returns the node's last update once the map should go straight to it: it is a long history
// away, or beyond a gap that the node is still filling. It returns 0 when ctx ends.
func (f follower) awaitLeap(ctx context.Context) uint64 {
	for last, waitingSince := uint64(0), time.Now(); ; {
		status := f.health.node()
		_, seq := f.atlas.position()
		if seq != last || status.Delivered <= seq+1 {
			last, waitingSince = seq, time.Now()
		}
		if status.Delivered > seq+longHistory || time.Since(waitingSince) > gapPatience {
			return status.Delivered
		}
		if status.PacketsMade > status.Packets+longHistory {
			f.askForLatest(ctx)
		}
		if !pause(ctx, retryGap) {
			return 0
		}
	}
}

// askForLatest makes a node with a long backlog take the live stream first. Its status then tells where that is.
func (f follower) askForLatest(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusGap)
	defer cancel()
	if events, err := f.node.subscribe(ctx, "latest"); err == nil {
		eachUpdate(events, func(update) bool { return false })
	}
}

func (f follower) readGaps(ctx context.Context) error {
	for askedAt := (time.Time{}); pause(ctx, retryGap); {
		askAgain := time.Since(askedAt) >= goneRetry
		if askAgain {
			askedAt = time.Now()
		}
		for _, g := range f.atlas.gaps() {
			if g.Gone && !askAgain {
				continue
			}
			if err := f.readGap(ctx, g); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f follower) readGap(ctx context.Context, g gap) error {
	ctx, cancel := context.WithTimeout(ctx, gapTurn)
	defer cancel()
	events, err := f.node.subscribe(ctx, g.After)
	switch r, refused := errors.AsType[*refusal](err); {
	case refused && r.isGap():
		f.atlas.giveUp(g.Through, r.Resume)
	case refused:
		return r
	case err == nil:
		eachUpdate(events, func(u update) bool { return f.atlas.fill(g.Through, u) })
	}
	return nil
}
