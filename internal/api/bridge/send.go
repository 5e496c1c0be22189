package bridge

import (
	"bytes"
	"context"
	"crypto/rand"
	"regexp"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

// feedSize is how many offers a stream is given with each save.
const feedSize = 1024

// feed gives a stream the offers at the head of a lane, for as long as they are of one series.
type feed struct {
	bodies chan []byte // nil once it is closed
	last   Offer
	given  int // of the lane's offers
	// unlabelled are the messages that the stream has been given and has yet to label.
	unlabelled []*Message
	// turnedAway says that the post took nothing of the last attempt, and could not say whether it had before.
	turnedAway bool
}

// sendLanes publishes to one node until ctx ends.
func (o *Outbox) sendLanes(ctx context.Context, post *client.Client) {
	o.mu.Lock()
	o.series = [LaneCount]Offer{} // this post may lack the start of those
	o.mu.Unlock()
	_ = o.Save() // so that a later run knows of this post; it tells of a failure itself
	var senders sync.WaitGroup
	for kind := range laneKind(LaneCount) {
		senders.Go(func() { o.sendLane(ctx, post, kind) })
	}
	o.SendWithheld(ctx, post)
	senders.Wait()
}

// sendLane outlasts every refusal, since the messages have nowhere else to go.
func (o *Outbox) sendLane(ctx context.Context, post *client.Client, kind laneKind) {
	for ctx.Err() == nil {
		sending, reopen := context.WithCancel(ctx)
		stream := o.OpenStream(kind)
		stopWatching := InBackground(ctx, func(ctx context.Context) { o.clearDoubt(ctx, post, kind, reopen) })
		err := post.Publish(sending, stream)
		stopWatching()
		o.CloseStream(kind)
		if err != nil && sending.Err() == nil {
			o.Say("%v; keeping what waits", err)
			if status, failed := post.Status(ctx); failed == nil && IsSeriesRefusal(err) {
				o.RenameRefused(kind, status)
			}
			sleep.For(ctx, SurveyGap)
		}
		reopen()
	}
}

// seriesRefusal matches a post's objections to a series itself, as when its log or a spool lacks a part.
var seriesRefusal = regexp.MustCompile(`already used for a different update|has no update \d+ of this publisher`)

// IsSeriesRefusal reports such an objection.
func IsSeriesRefusal(err error) bool { return seriesRefusal.MatchString(err.Error()) }

// clearDoubt helps a lane past a post that lacks old history, and so cannot tell whether it has had the first offer. That can
// only be among the updates since it was made. If it is not, the lane's offers go as new ones.
func (o *Outbox) clearDoubt(ctx context.Context, post *client.Client, kind laneKind, reopen func()) {
	for cleared := (*Message)(nil); sleep.For(ctx, surveyTime); {
		o.mu.Lock()
		f, offered := o.feeds[kind], o.queue.lanes[kind].offered
		if !f.turnedAway || len(offered) == 0 || offered[0] == cleared {
			o.mu.Unlock()
			continue
		}
		first, update, after := offered[0], offered[0].Update(), tidecast.Cursor{Seq: offered[0].Offer.After}
		o.mu.Unlock()
		status, err := post.Status(ctx)
		if err != nil || !status.Accepting || status.HistoryMissing == 0 {
			continue
		}
		found := false
		_, whole := ReadBack(ctx, post, after, status.Delivered, func(u tidecast.Update) bool {
			found = bytes.Equal(u.Body, update)
			return !found
		})
		if found {
			cleared = first
		} else if whole {
			o.mu.Lock()
			first.tried = false
			o.mu.Unlock()
			reopen()
			return
		}
	}
}

// RenameRefused gives a new name to the series at the head of a lane, of which this post has nothing that waits.
// It leaves alone one that a later post may have taken.
func (o *Outbox) RenameRefused(kind laneKind, post tidecast.Status) {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	offered, latest := o.queue.lanes[kind].offered, o.facts
	if len(offered) == 0 {
		return
	}
	if post.Term < latest.Term && post.Name != latest.Post && !slices.Contains(post.Revoked, latest.Post) {
		o.Say("%s has been replaced by %s, which may have some of what waits; keeping that until it answers, or a node is promoted", post.Name, latest.Post)
		return
	}
	refused := offered[0].Offer.Publisher
	o.rename(kind, func(offer Offer) bool { return offer.Publisher == refused })
}

// rename makes a new series of some of a lane's offers.
func (o *Outbox) rename(kind laneKind, isAmong func(Offer) bool) {
	name, counter := rand.Text(), uint64(0)
	for _, m := range o.queue.lanes[kind].offered {
		if isAmong(m.Offer) {
			counter++
			m.Offer.Publisher, m.Offer.Counter, m.released, m.tried = name, counter, false, false
			o.Touch(m)
		}
	}
	o.series[kind] = Offer{}
}

// lastOffer is what a lane's next offer will follow.
func (o *Outbox) lastOffer(kind laneKind) Offer {
	if o.series[kind].Publisher == "" {
		o.series[kind] = Offer{Lane: kind, Publisher: rand.Text()}
	}
	return o.series[kind]
}

// fillLanes gives the next messages their places. An error is that of a body which it will try to read again.
func (o *Outbox) fillLanes() (failure error) {
	now := time.Now()
	if !o.leasedAt.IsZero() && HasPassed(o.leasedAt, apiwire.LeaseTime) { // as after a pause, in which another bridge may have sent them all
		return nil
	}
	o.queue.unpark()
	for kind := range laneKind(LaneCount) {
		for o.feeds[kind] != nil {
			m := o.queue.peek(now, kind)
			if m == nil {
				break
			} else if m.Withheld || m.Urgent && o.calledFor[m.Subject] {
				o.queue.park(kind)
				continue
			}
			if ok, err := o.fetchBody(m); err != nil {
				failure = err
				break
			} else if !ok {
				o.queue.discard(now, kind, m)
				o.finish(m)
				continue
			}
			o.queue.next(now, kind)
			last := o.lastOffer(kind)
			o.lastTurn++
			m.Offer = Offer{Lane: kind, Publisher: last.Publisher, Counter: last.Counter + 1, Turn: o.lastTurn, At: now, After: o.delivered}
			o.series[kind] = m.Offer
			o.Touch(m)
		}
	}
	return failure
}

func (o *Outbox) feedLane(kind laneKind) {
	f, offered := o.feeds[kind], o.queue.lanes[kind].offered
	for ; f != nil && f.bodies != nil && f.given < len(offered) && offered[f.given].released && !offered[f.given].Withheld; f.given++ {
		m := offered[f.given]
		if o.arrivals.holdsBack(m) {
			return
		} else if len(f.bodies) == feedSize {
			sleep.Wake(o.work)
			return
		} else if !m.Offer.follows(f.last) {
			close(f.bodies)
			f.bodies = nil
			return
		}
		f.bodies <- m.Update()
		f.unlabelled, f.last, m.tried = append(f.unlabelled, m), m.Offer, true
	}
}

// OpenStream begins with the lane's first offer that is not known to be accepted. The stream ends with that offer's series.
func (o *Outbox) OpenStream(kind laneKind) tidecast.Stream {
	o.mu.Lock()
	defer o.mu.Unlock()
	before, isNew := o.lastOffer(kind), true
	if offered := o.queue.lanes[kind].offered; len(offered) > 0 {
		before, isNew = offered[0].Offer, !offered[0].tried
		before.Counter--
	}
	bodies := make(chan []byte, feedSize)
	o.feeds[kind] = &feed{bodies: bodies, last: before}
	o.feedLane(kind)
	sleep.Wake(o.work)
	return tidecast.Stream{
		Publisher: tidecast.Publisher{Name: before.Publisher, Sent: before.Counter, Urgent: kind&urgentLane != 0, New: isNew, MayLoseLabel: true, Skips: o.DropsOffers},
		Bodies:    bodies,
		Label:     o.labeller(o.feeds[kind]),
		Heard:     func(counter uint64) tidecast.Cursor { return o.heardOf(kind, counter) },
		Report:    func(a tidecast.Attempt) { o.report(kind, a) },
		PassOver: func(uint64) {
			o.Count(1, "passed over a message that the post took before, in a part of its log that no node in reach can read")
			o.report(kind, tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted}})
		},
		Waited: func() time.Duration {
			o.mu.Lock()
			defer o.mu.Unlock()
			return o.queue.longestWait(time.Now())
		},
	}
}

func (o *Outbox) CloseStream(kind laneKind) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.feeds[kind] = nil
}

func (o *Outbox) report(kind laneKind, a tidecast.Attempt) {
	o.TellOfLostLabel(a)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.feeds[kind].turnedAway = a.Untaken; a.Verdict == tidecast.Accepted {
		o.feeds[kind].given--
		o.facts.merge(spoolFacts{Term: a.Cursor.Term.Count, Post: o.postName}) // no survey may have seen that term yet
		m := o.queue.accept(kind, a.Waited)
		o.OnAccept(m, a.Cursor)
		o.finish(m)
	} else if o.queue.lanes[kind].window = leastWindow; a.RetryAfter > 0 && a.Reason != context.Canceled.Error() {
		o.Say("%s; retrying, with %d waiting", a.Reason, o.held)
	}
}
