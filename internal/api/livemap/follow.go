package livemap

import (
	"context"
	"errors"
	"log"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/api/backfill"
)

const (
	// longHistory is how many updates behind its node the map goes to the latest, and reads the rest later.
	longHistory = 10_000
	// A node is asked to take the live stream first if it lacks longBacklog packets, or over a block of them and is staleTooLong.
	longBacklog, blockPackets, staleTooLong = 1000, 64, 10 * time.Second
	// latestPatience outlasts the 3 s for which a node that is asked so still tries to clear a short backlog in order.
	latestPatience = 5 * time.Second
	// leapPatience is how long the map meanwhile shows nothing new, rather than what happened long ago.
	leapPatience = 10 * time.Second
	retryGap     = 250 * time.Millisecond
	// gapPatience is how long it may take to reach an update that its node has.
	gapPatience = 2 * time.Second
	// askGap is how often the node is asked about a cursor. A reader that asked without a break would be given the links.
	askGap = 2 * time.Second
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
		readers.Go(func() error { return f.readOrders(reading) })
		readers.Go(func() error { return f.readNewOrders(reading) })
		readers.Go(func() error { backfill.Survey(reading, f); return nil })
		readers.Go(func() error { return f.readGaps(reading) })
		readers.Go(func() error { return f.keepAsking(reading) })
		readers.Go(func() error { return f.keepNodeLive(reading) })
		switch r, refused := errors.AsType[*refusal](readers.Wait()); {
		case !refused:
			return nil
		case r.Kind == "branch", r.Kind == "unknown_term":
			log.Printf("%s; reading the stream again", r.Reason)
			f.atlas.rewind(r.Resume)
			f.seekVerdicts(ctx) // before anything new can take the place of a thief's alert
			pause(ctx, retryGap)
		case r.Kind == "other_site":
			return errOtherSite
		default:
			return r
		}
	}
}

// keepAsking asks the node about the cursors from which nothing reads on. Its only error is a *refusal.
func (f follower) keepAsking(ctx context.Context) error {
	for ; ctx.Err() == nil; pause(ctx, askGap) {
		if err := f.checkTips(ctx); err != nil {
			return err
		}
		f.seekVerdicts(ctx)
	}
	return nil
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
			first := true
			err := eachUpdate(events, func(u update) bool {
				if first && f.willLeap(connection, seq) {
					pause(connection, leapPatience)
				}
				if first = false; connection.Err() != nil {
					return false
				}
				f.atlas.apply(u)
				return true
			})
			hangUp()
			_, seq := f.atlas.position()
			last := <-latest
			if r, refused := errors.AsType[*refusal](err); refused && !r.isGap() {
				return r
			} else if last > seq+1 {
				f.atlas.skip(strconv.FormatUint(last-1, 10), false)
			} else {
				pause(ctx, retryGap)
			}
		}
		hangUp()
	}
	return nil
}

// willLeap asks afresh, since a node that has just found the mesh hears of its backlog as the first of it comes.
func (f follower) willLeap(ctx context.Context, seq uint64) bool {
	status, _ := f.node.status(ctx) // without one, the updates are read as they come
	return status.isFarAhead(seq) || status.isFarBehind()
}

// isFarAhead reports that reading from an update to the node's last would be slow.
func (s nodeStatus) isFarAhead(seq uint64) bool {
	return s.Delivered > seq+longHistory || s.HistoryMissing > 0 && s.Delivered > seq+backfill.StepUpdates
}

// backlog is the packets that the node knows of, and has yet to get.
func (s nodeStatus) backlog() uint64 { return max(s.PacketsMade, s.Packets) - s.Packets }

func (s nodeStatus) isFarBehind() bool {
	return s.backlog() > longBacklog || s.backlog() > blockPackets && (s.Stale == nil || *s.Stale > staleTooLong.Seconds())
}

// awaitLeap returns the node's last update once the map should go straight to it: it is a long history
// away, or beyond a gap that the node is still filling. It returns 0 when ctx ends.
func (f follower) awaitLeap(ctx context.Context) uint64 {
	for due, waitingSince := uint64(0), time.Now(); ; {
		status := f.health.node()
		_, seq := f.atlas.position()
		if seq >= due || status.Delivered <= seq+1 {
			due, waitingSince = status.Delivered, time.Now()
		}
		if status.isFarAhead(seq) || time.Since(waitingSince) > gapPatience {
			return status.Delivered
		}
		if !pause(ctx, retryGap) {
			return 0
		}
	}
}

// keepNodeLive makes a node that is far behind take the live stream first. Its status then tells where that is.
func (f follower) keepNodeLive(ctx context.Context) error {
	for pause(ctx, retryGap) {
		if !f.health.node().isFarBehind() {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, latestPatience)
		if events, err := f.node.subscribe(asking, "latest"); err == nil {
			_ = eachUpdate(events, func(update) bool { return false }) // the live reader hears of any refusal
		}
		cancel()
	}
	return nil
}
