package cotin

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
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
)

const (
	// groupGrace is how long a group's first bridge is given to publish an event that others may have heard too.
	groupGrace = 3 * time.Second
	// groupReadTime bounds one look at the stream, since the survey waits for it.
	groupReadTime = time.Second
	// lookedAtUnplaced is how many updates are read back for an event that was heard before any node had answered.
	lookedAtUnplaced = 16 << 10
	// looksBack is how many looks ago a datagram may have come, to another bridge or to this one's socket.
	looksBack = int(groupGrace / bridge.SurveyGap)
	// routineGrace takes the place of groupGrace where there may be many events. By its end, a first bridge that has
	// stood still has gone on or lost its lease, and a post that is cut off has stopped accepting.
	routineGrace = bridge.LongestWithholding
)

// groupWatch keeps a routine event of a multicast group from being published by each bridge that hears it, as a post's and a
// spare's do. One that has had the group's lease since it heard the event publishes it at once. Any other withholds it until
// it has looked in the stream. It cannot just drop it, since the two may be on different networks.
type groupWatch struct {
	*bridge.Outbox
	holder string
	groups []string
	post   *client.Client
	// These belong to the outbox's lock. lookedAt is when the leases were asked for, and unsure counts the looks
	// for which datagrams may still be from a time when another bridge acted for this one.
	leased   map[string]bool
	lookedAt time.Time
	unsure   int
	counts   []uint64 // of the stream's updates, at the latest looks
	// heardAfter is how many updates the stream had before any other bridge can have heard a group's datagram that is read now.
	// accounted are the updates that can be no copy of such a one.
	heardAfter uint64
	isPlaced   bool
	// isFirstCount says that heardAfter is from this run's first look, and so a datagram may have come before it.
	isFirstCount bool
	accounted    recent[tidecast.Cursor, bool]
	// lastEqual has the latest of those for each key, while that lies beyond heardAfter.
	lastEqual map[uint64]tidecast.Cursor

	place  tidecast.Cursor
	looked map[*bridge.Message]bool // the withheld events for which the stream is being read
	letGo  map[*bridge.Message]bool // those of them that have had their wait
	// acceptingSince is zero while no post accepts. behindAt is when the post last had updates waiting.
	acceptingSince, behindAt time.Time
	// offerCopyAt is when another bridge last published an event that this one had offered.
	offerCopyAt time.Time
	lateCopies  []lateCopy // one for each recent look that found any
}

// lateCopy says when another bridge was seen to publish events that had had to wait, and when the oldest of them was heard.
type lateCopy struct{ seen, heard time.Time }

func watchGroups(o *bridge.Outbox, ports []*Port) *groupWatch {
	w := &groupWatch{Outbox: o, holder: rand.Text(), leased: map[string]bool{}, lastEqual: map[uint64]tidecast.Cursor{}}
	for _, port := range ports {
		if port.group != nil {
			w.groups = append(w.groups, port.group.String())
		}
	}
	named := newNamedSender(w)
	o.SendWithheld, o.DropsOffers = named.sendTo, true
	o.Withholds = func(m *bridge.Message) bool {
		named.note(m)
		return isNamed(m) || m.Group != "" && (o.IsAdopted(m) || m.IsCaught || !w.leased[m.Group] || w.unsure > 0 || bridge.HasPassed(w.lookedAt, groupGrace))
	}
	o.OnAdd = func(m *bridge.Message) {
		if m.Key != 0 && !m.IsCaught {
			m.After, m.Placed, m.Follows = w.heardAfter, w.isPlaced && (!w.isFirstCount || w.heardAfter == 0), w.lastEqual[m.Key]
		}
	}
	o.OnAccept = func(m *bridge.Message, update tidecast.Cursor) {
		if m.Group != "" {
			w.accountFor(m, update)
		}
	}
	return w
}

// keyOf is the same for each bridge's copy of an event.
func keyOf(e cot.Event) uint64 {
	if !e.HasTime() {
		return timelessKeyOf(e)
	}
	return xxhash.Sum64(e.XML)
}

func timelessKeyOf(e cot.Event) uint64 { return xxhash.Sum64(filledInTimes.ReplaceAll(e.XML, nil)) }

// filledInTimes matches the attributes that a bridge fills in by its own clock, if they are missing.
var filledInTimes = regexp.MustCompile(` (time|start)="[^"]*"`)

// look follows each survey. It reports whether the outbox may send, which it may not while a stream has an offer that could be dropped.
func (w *groupWatch) look(ctx context.Context, s bridge.Survey) bool {
	withheld := w.renew(ctx, s)
	if w.StreamHasWithheld() {
		return false
	}
	w.search(ctx, s, withheld)
	return true
}

// search looks in the stream for the events that are withheld.
func (w *groupWatch) search(ctx context.Context, s bridge.Survey, withheld []*bridge.Message) {
	now := time.Now()
	if !s.Status.Accepting {
		w.acceptingSince = time.Time{}
	} else if w.acceptingSince.IsZero() {
		w.acceptingSince = now
	}
	if s.Status.Waiting > 0 || s.Status.HoldingBack { // the first bridge may have a backlog
		w.behindAt = now
	}
	byKey := map[uint64][]*bridge.Message{}
	looked := make(map[*bridge.Message]bool, len(withheld))
	for _, m := range withheld {
		after := cmp.Or(m.After, s.Delivered-min(s.Delivered, lookedAtUnplaced))
		if !m.Placed && m.After > 0 {
			after -= min(after, lookedAtUnplaced)
		}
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
	var published []*bridge.Message
	oldest := now
	w.place, _ = bridge.ReadBack(ctx, s.Reader, w.place, s.Delivered, func(u tidecast.Update) bool {
		e, err := cot.Parse(u.Body)
		if err != nil {
			return true
		}
		isCopy := func(m *bridge.Message) bool { return mayBeCopy(m, u, e) }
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
	w.settle(now, published, s.Status.Accepting && w.place.Seq >= s.Delivered)
}

// mayBeCopy reports that an update of an equal event is late enough to be of the same sending. Where the stream gives no bound, clocks must.
func mayBeCopy(m *bridge.Message, u tidecast.Update, e cot.Event) bool {
	inTime := (m.Placed || m.After > 0) && u.Cursor.Seq > m.After || cmp.Or(e.Arrived, u.Time).After(m.Arrived.Add(-groupGrace))
	return inTime && u.Cursor.Compare(m.Follows) > 0
}

// account reports false for an update that may be this bridge's own, or has already stood for an event that it heard.
func (w *groupWatch) account(m *bridge.Message, update tidecast.Cursor) bool {
	w.Lock()
	defer w.Unlock()
	isOnItsWay := func(other *bridge.Message) bool { return other.Key == m.Key && other.IsOffered() && !other.Withheld }
	return !slices.ContainsFunc(w.HeldOf(m.Subject), isOnItsWay) && w.accountFor(m, update)
}

// noteLook reports whether the last was so long ago that another bridge may have acted for this one since.
func (w *groupWatch) noteLook(s bridge.Survey) (lapsed bool) {
	w.Lock()
	defer w.Unlock()
	if lapsed, w.unsure = !w.lookedAt.IsZero() && bridge.HasPassed(w.lookedAt, groupGrace), max(w.unsure-1, 0); lapsed {
		w.unsure = looksBack
	}
	if w.lookedAt = time.Now(); s.Reader != nil && (s.Post == nil || s.Status.Accepting) {
		w.counts = append(w.counts[max(len(w.counts)-looksBack, 0):], s.Delivered)
		w.heardAfter, w.isPlaced, w.isFirstCount = slices.Min(w.counts), true, len(w.counts) <= looksBack
		maps.DeleteFunc(w.lastEqual, func(_ uint64, update tidecast.Cursor) bool { return update.Seq < w.heardAfter })
	}
	return lapsed
}

// renew asks for the leases, and returns the events that are withheld. Those of a group whose lease has gone are among them.
// So are all that wait without a lease, since the first bridge may publish them at any time.
func (w *groupWatch) renew(ctx context.Context, s bridge.Survey) (withheld []*bridge.Message) {
	leased := map[string]bool{}
	if w.noteLook(s) || w.post != s.Post { // whatever this one says, another bridge may have heard what came while the last was failing
		w.setLeases(nil)
	}
	w.post = s.Post
	for _, group := range w.groups {
		if s.Post != nil {
			leased[group], _ = s.Post.Lease(ctx, "cot-in-"+group, w.holder) // no answer is a no
		}
	}
	return w.setLeases(leased)
}

func (w *groupWatch) setLeases(leased map[string]bool) (withheld []*bridge.Message) {
	w.Lock()
	defer w.Unlock()
	for _, m := range w.AllHeld() {
		if m.Withheld = m.Withheld || m.Group != "" && !leased[m.Group] && (w.leased[m.Group] || !m.IsOffered()); m.Withheld && !isNamed(m) {
			withheld = append(withheld, m)
		}
	}
	if w.leased = leased; len(w.groups) > 0 {
		w.NoteLease()
	}
	slices.SortFunc(withheld, bridge.ByArrival) // an update stands for the first of several equal events
	return withheld
}

// settle drops the events that another bridge has published. If the stream has been read to its end, it lets go those that none will.
func (w *groupWatch) settle(now time.Time, published []*bridge.Message, upToDate bool) {
	w.Lock()
	defer w.Unlock()
	if slices.ContainsFunc(published, (*bridge.Message).IsOffered) {
		w.offerCopyAt = now
	}
	w.DropReplacedBy(published)
	w.Drop(published)
	letGo := map[*bridge.Message]bool{}
	for m := range w.looked {
		if upToDate && w.hasWaited(now, m) {
			m.Withheld, letGo[m] = false, true
			w.LookAgain()
		}
	}
	w.letGo = letGo
}

// hasWaited reports that any other bridge has had its time to publish an event.
func (w *groupWatch) hasWaited(now time.Time, m *bridge.Message) bool {
	waited := min(now.Sub(m.Arrived).Abs(), now.Sub(w.acceptingSince))
	if w.leased[m.Group] { // a post that has just begun to accept may yet deliver what another had offered
		return now.Sub(w.acceptingSince) >= groupGrace && !w.isBehindLateCopy(now, m, groupGrace)
	} else if m.IsOffered() { // it holds up its lane, and an overload may never end
		return min(waited, now.Sub(w.offerCopyAt)) >= routineGrace
	}
	// Once it has been let go, what waits at the post may be this bridge's own.
	return waited >= routineGrace && !w.isBehindLateCopy(now, m, routineGrace) && (w.letGo[m] || now.Sub(w.behindAt) >= groupGrace)
}

// isBehindLateCopy reports that another bridge has so lately been working through a backlog in which the event may still be.
func (w *groupWatch) isBehindLateCopy(now time.Time, m *bridge.Message, lately time.Duration) bool {
	return slices.ContainsFunc(w.lateCopies, func(c lateCopy) bool { return now.Sub(c.seen) < lately && c.heard.Sub(m.Arrived) < groupGrace/2 })
}

// accountFor notes that an update stands for an event. Equal ones that follow save that, so that a later run knows it too.
func (w *groupWatch) accountFor(m *bridge.Message, update tidecast.Cursor) (isNew bool) {
	if _, found := w.accounted.get(update); found {
		return false
	}
	w.accounted.put(update, true)
	w.lastEqual[m.Key] = update
	for _, later := range w.HeldOf(m.Subject) {
		if later.Key == m.Key && bridge.ByArrival(m, later) < 0 {
			later.Follows = update
			w.Touch(later)
		}
	}
	return true
}
