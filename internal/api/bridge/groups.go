package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
)

const (
	// groupGrace is how long a group's first bridge is given to publish an event that others may have heard too.
	groupGrace = 3 * time.Second
	// cutOffTime outlasts the time for which a post accepts once it has lost its witnesses.
	cutOffTime = 6 * time.Second
	// groupReadTime bounds one look at the stream, since the survey waits for it.
	groupReadTime = time.Second
	// lookedAtUnplaced is how many updates are read back for an event that was heard before any node had answered.
	lookedAtUnplaced = 16 << 10
	// looksBack is how many looks ago a datagram may have come, to another bridge or to this one's socket.
	looksBack = int(groupGrace / surveyGap)
	// routineGrace takes the place of groupGrace where there may be many events. By its end, a first bridge that has
	// stood still has gone on or lost its lease, and a post that is cut off has stopped accepting.
	routineGrace = max(apiwire.LeaseTime, cutOffTime) + groupGrace
)

// groupWatch keeps an event of a multicast group from being published by each bridge that hears it, as a post's and a
// spare's do. One that has had the group's lease since it heard the event publishes it at once. Any other withholds it until
// it has looked in the stream. It cannot just drop it, since the two may be on different networks.
type groupWatch struct {
	*outbox
	holder string
	groups []string
	post   *client.Client
	// These belong to the outbox's lock. lookedAt is when the leases were asked for, and unsure counts the looks
	// for which datagrams may still be from a time when another bridge acted for this one.
	leased   map[string]bool
	lookedAt time.Time
	unsure   int
	counts   []uint64 // of the stream's updates, at the latest looks

	place  tidecast.Cursor
	looked map[*message]bool // the withheld events for which the stream is being read
	letGo  map[*message]bool // those of them that have had their wait
	// acceptingSince is zero while no post accepts. behindAt is when the post last had updates waiting.
	acceptingSince, behindAt time.Time
	// offerCopyAt is when another bridge last published an event that this one had offered.
	offerCopyAt time.Time
	lateCopies  []lateCopy // one for each recent look that found any
}

// lateCopy says when another bridge was seen to publish events that had had to wait, and when the oldest of them was heard.
type lateCopy struct{ seen, heard time.Time }

func (o *outbox) watchGroups(ports []*Port) *groupWatch {
	w := &groupWatch{outbox: o, holder: rand.Text(), leased: map[string]bool{}}
	for _, port := range ports {
		if port.group != nil {
			w.groups = append(w.groups, port.group.String())
		}
	}
	o.withholds = func(m *message) bool {
		return m.Group != "" && (m.spool != o.current || !w.leased[m.Group] || w.unsure > 0 || hasPassed(w.lookedAt, groupGrace))
	}
	return w
}

// keyOf is the same for each bridge's copy of an event.
func keyOf(e cot.Event) uint64 {
	if e.Timing(time.Time{}, false).Sent == 0 {
		return timelessKeyOf(e)
	}
	return xxhash.Sum64(e.XML)
}

func timelessKeyOf(e cot.Event) uint64 { return xxhash.Sum64(filledInTimes.ReplaceAll(e.XML, nil)) }

// filledInTimes matches the attributes that a bridge fills in by its own clock, if they are missing.
var filledInTimes = regexp.MustCompile(` (time|start)="[^"]*"`)

// look follows each survey. It reports whether the outbox may send, which it may not while a stream has an offer that could be dropped.
func (w *groupWatch) look(ctx context.Context, s survey) bool {
	withheld := w.renew(ctx, s)
	if w.streamHasWithheld() {
		return false
	}
	w.search(ctx, s, withheld)
	return true
}

func (w *groupWatch) streamHasWithheld() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for kind, f := range w.feeds {
		if f != nil && slices.ContainsFunc(w.queue.lanes[kind].offered[:f.given], func(m *message) bool { return m.withheld }) {
			return true
		}
	}
	return false
}

// search looks in the stream for the events that are withheld.
func (w *groupWatch) search(ctx context.Context, s survey, withheld []*message) {
	now := time.Now()
	if !s.status.Accepting {
		w.acceptingSince = time.Time{}
	} else if w.acceptingSince.IsZero() {
		w.acceptingSince = now
	}
	if s.status.Waiting > 0 || s.status.HoldingBack { // the first bridge may have a backlog
		w.behindAt = now
	}
	byKey := map[uint64][]*message{}
	looked := make(map[*message]bool, len(withheld))
	for _, m := range withheld {
		after := cmp.Or(m.After, s.delivered-min(s.delivered, lookedAtUnplaced))
		if !w.looked[m] && (len(w.looked) == 0 && len(looked) == 0 || after < w.place.Seq) {
			w.place = tidecast.Cursor{Seq: after}
		}
		looked[m], byKey[m.Key] = true, append(byKey[m.Key], m)
	}
	if w.looked = looked; len(withheld) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, groupReadTime)
	defer cancel()
	var published []*message
	oldest := now
	w.place, _ = readBack(ctx, s.reader, w.place, s.delivered, func(u tidecast.Update) bool {
		e, err := cot.Parse(u.Body)
		if err != nil {
			return true
		}
		// Where the stream gives no bound, an equal event of any age could pass for a copy.
		isCopy := func(m *message) bool {
			inTime := (m.Placed || m.After > 0) && u.Cursor.Seq > m.After || cmp.Or(e.Arrived, u.Time).After(m.Arrived.Add(-groupGrace))
			return inTime && u.Cursor.Compare(m.Follows) > 0
		}
		for _, key := range []uint64{keyOf(e), timelessKeyOf(e)} {
			if i := slices.IndexFunc(byKey[key], isCopy); i >= 0 && w.account(byKey[key][i], u.Cursor) {
				if latest := byKey[key][len(byKey[key])-1]; latest.Arrived.Before(oldest) { // it may be the copy of any equal one
					oldest = latest.Arrived
				}
				published, byKey[key] = append(published, byKey[key][i]), slices.Delete(byKey[key], i, i+1)
			}
		}
		return true
	})
	w.lateCopies = slices.DeleteFunc(w.lateCopies, func(c lateCopy) bool { return now.Sub(c.seen) >= routineGrace })
	if now.Sub(oldest) > groupGrace/2 {
		w.lateCopies = append(w.lateCopies, lateCopy{now, oldest})
	}
	w.settle(now, published, s.status, s.status.Accepting && w.place.Seq >= s.delivered)
}

// hasConfirmed reports that a post no longer sits on what it was offered so long ago. One that is cut off takes in
// the first bridge's events for some seconds, and says that it accepts.
func hasConfirmed(post tidecast.Status, age time.Duration) bool {
	return post.PostWait == 0 || age >= cutOffTime
}

// account reports false for an update that may be this bridge's own, or has already stood for an event that it heard.
func (w *groupWatch) account(m *message, update tidecast.Cursor) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	isOnItsWay := func(other *message) bool { return other.Key == m.Key && other.isOffered() && !other.withheld }
	return !slices.ContainsFunc(w.queue.heldOf(m.Subject), isOnItsWay) && w.accountFor(m, update)
}

// accountFor notes that an update stands for an event. Equal ones that follow save that, so that a later run knows it too.
func (o *outbox) accountFor(m *message, update tidecast.Cursor) (isNew bool) {
	if !o.accounted.add(update) {
		return false
	}
	o.lastEqual[m.Key] = update
	for _, later := range o.queue.heldOf(m.Subject) {
		if later.Key == m.Key && byArrival(m, later) < 0 {
			later.Follows = update
			o.touch(later)
		}
	}
	return true
}

// recentCursors is a set that keeps at least the latest lookedAtUnplaced.
type recentCursors struct{ recent, older map[tidecast.Cursor]bool }

func (r *recentCursors) add(c tidecast.Cursor) (isNew bool) {
	if r.recent[c] || r.older[c] {
		return false
	} else if r.recent == nil || len(r.recent) == lookedAtUnplaced {
		r.older, r.recent = r.recent, map[tidecast.Cursor]bool{}
	}
	r.recent[c] = true
	return true
}

// noteLook reports whether the last was so long ago that another bridge may have acted for this one since.
func (w *groupWatch) noteLook(s survey) (lapsed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lapsed, w.unsure = !w.lookedAt.IsZero() && hasPassed(w.lookedAt, groupGrace), max(w.unsure-1, 0); lapsed {
		w.unsure = looksBack
	}
	if w.lookedAt = time.Now(); s.reader != nil && (s.post == nil || s.status.Accepting) {
		w.counts = append(w.counts[max(len(w.counts)-looksBack, 0):], s.delivered)
		w.heardAfter, w.isPlaced = slices.Min(w.counts), true
		maps.DeleteFunc(w.lastEqual, func(_ uint64, update tidecast.Cursor) bool { return update.Seq < w.heardAfter })
	}
	return lapsed
}

// renew asks for the leases, and returns the events that are withheld. Those of a group whose lease has gone are among them.
// So are all that wait without a lease, since the first bridge may publish them at any time.
func (w *groupWatch) renew(ctx context.Context, s survey) (withheld []*message) {
	leased := map[string]bool{}
	if w.noteLook(s) || w.post != s.post { // whatever this one says, another bridge may have heard what came while the last was failing
		w.setLeases(nil)
	}
	w.post = s.post
	for _, group := range w.groups {
		if s.post != nil {
			leased[group], _ = s.post.Lease(ctx, "cot-in-"+group, w.holder) // no answer is a no
		}
	}
	return w.setLeases(leased)
}

func (w *groupWatch) setLeases(leased map[string]bool) (withheld []*message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.queue.all() {
		if m.withheld = m.withheld || m.Group != "" && !leased[m.Group] && (w.leased[m.Group] || !m.isOffered()); m.withheld {
			withheld = append(withheld, m)
		}
	}
	if w.leased = leased; len(w.groups) > 0 {
		w.leasedAt = time.Now()
		wake(w.work)
	}
	slices.SortFunc(withheld, byArrival) // an update stands for the first of several equal events
	return withheld
}

// settle drops the events that another bridge has published. If the stream has been read to its end, it lets go those that none will.
func (w *groupWatch) settle(now time.Time, published []*message, post tidecast.Status, upToDate bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.ContainsFunc(published, (*message).isOffered) {
		w.offerCopyAt = now
	}
	w.dropReplacedBy(published)
	w.drop(published)
	letGo := map[*message]bool{}
	for m := range w.looked {
		if urgent := w.urgentBehind(m); upToDate && (w.hasWaited(now, m, post) || urgent != nil && w.hasWaited(now, urgent, post)) {
			m.withheld, letGo[m] = false, true
			wake(w.work)
		}
	}
	w.letGo = letGo
}

// urgentBehind gives the first urgent event that must wait for this one, if there is any.
func (w *groupWatch) urgentBehind(m *message) *message {
	if s := w.queue.subjects[m.Subject]; s != nil && s.urgent > 0 {
		if i := slices.IndexFunc(s.waiting, func(later *message) bool { return later.Urgent && byArrival(m, later) < 0 }); i >= 0 {
			return s.waiting[i]
		}
	}
	return nil
}

// dropReplacedBy drops the waiting positions that are older than one which another bridge has published.
func (w *groupWatch) dropReplacedBy(published []*message) {
	isPublished := map[*message]bool{}
	for _, m := range published {
		isPublished[m] = true
	}
	for _, m := range published {
		if s := w.queue.subjects[m.Subject]; s != nil && !m.Position.IsZero() {
			for _, old := range s.waiting {
				if old.withheld && !old.Accepted && !isPublished[old] && byArrival(old, m) < 0 && m.replaces(old) {
					w.queue.replaced(old)
				}
			}
		}
	}
}

// hasWaited reports that any other bridge has had its time to publish an event.
func (w *groupWatch) hasWaited(now time.Time, m *message, post tidecast.Status) bool {
	age := now.Sub(m.Arrived).Abs()
	waited := min(age, now.Sub(w.acceptingSince))
	if w.leased[m.Group] { // a post that has just begun to accept may yet deliver what another had offered
		return m.Urgent || now.Sub(w.acceptingSince) >= groupGrace && !w.isBehindLateCopy(now, m, groupGrace)
	} else if m.Urgent {
		return w.letGo[m] || waited >= groupGrace && hasConfirmed(post, age)
	} else if m.isOffered() { // it holds up its lane, and an overload may never end
		return min(waited, now.Sub(w.offerCopyAt)) >= routineGrace
	}
	// Once it has been let go, what waits at the post may be this bridge's own.
	return waited >= routineGrace && !w.isBehindLateCopy(now, m, routineGrace) && (w.letGo[m] || now.Sub(w.behindAt) >= groupGrace)
}

// isBehindLateCopy reports that another bridge has so lately been working through a backlog in which the event may still be.
func (w *groupWatch) isBehindLateCopy(now time.Time, m *message, lately time.Duration) bool {
	return slices.ContainsFunc(w.lateCopies, func(c lateCopy) bool { return now.Sub(c.seen) < lately && c.heard.Sub(m.Arrived) < groupGrace/2 })
}
