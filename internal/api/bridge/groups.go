package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
)

const (
	// groupGrace is how long a group's first bridge is given to publish an event that others may have heard too.
	groupGrace = 3 * time.Second
	// groupReadTime bounds one look at the stream, since the survey waits for it.
	groupReadTime = time.Second
	// lookedAtUnplaced is how many updates are read back for an event that was heard before any node had answered.
	lookedAtUnplaced = 16 << 10
)

// groupWatch keeps an event of a multicast group from being published by each bridge that hears it, as a post's and a
// spare's do. One that has had the group's lease since it heard the event publishes it at once. Any other withholds it until
// it has looked in the stream. It cannot just drop it, since the two may be on different networks.
type groupWatch struct {
	*outbox
	holder string
	groups []string
	post   *client.Client
	// leased belongs to the outbox's lock.
	leased map[string]bool

	halted bool
	place  tidecast.Cursor
	looked map[*message]bool // the withheld events for which the stream is being read
	// acceptingSince is zero while no post accepts. behindAt is when another bridge last published an event that had had to wait.
	acceptingSince, behindAt time.Time
}

func (o *outbox) watchGroups(ports []*Port) *groupWatch {
	w := &groupWatch{outbox: o, holder: rand.Text(), leased: map[string]bool{}}
	for _, port := range ports {
		if port.group != nil {
			w.groups = append(w.groups, port.group.String())
		}
	}
	o.withholds = func(m *message) bool { return m.Group != "" && (m.spool != o.current || !w.leased[m.Group]) }
	return w
}

// keyOf is the same for each bridge's copy of an event.
func keyOf(e cot.Event) uint64 {
	return xxhash.Sum64(filledInTimes.ReplaceAll(e.XML, nil))
}

// filledInTimes matches the attributes that a bridge fills in by its own clock, if they are missing.
var filledInTimes = regexp.MustCompile(` (time|start)="[^"]*"`)

// look follows each survey. It reports whether the outbox may send, which it may not while an offer is withheld.
func (w *groupWatch) look(ctx context.Context, s survey) bool {
	withheld := w.renew(ctx, s)
	if w.halted || !w.withholdsOffer() { // a stream must not have an offer that is dropped
		w.search(ctx, s, withheld)
	}
	w.halted = w.withholdsOffer()
	return !w.halted
}

func (w *groupWatch) withholdsOffer() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.queue.lanes[:], func(l lane) bool {
		return slices.ContainsFunc(l.offered, func(m *message) bool { return m.withheld })
	})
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
	w.place, _ = readBack(ctx, s.reader, w.place, s.delivered, func(u tidecast.Update) bool {
		if e, err := cot.Parse(u.Body); err == nil {
			published = append(published, byKey[keyOf(e)]...)
		}
		return true
	})
	w.settle(now, published, s.status.Accepting && w.place.Seq >= s.delivered)
}

// renew asks for the leases, and returns the events that are withheld. Those of a group whose lease has gone are among them.
func (w *groupWatch) renew(ctx context.Context, s survey) (withheld []*message) {
	leased := map[string]bool{}
	if w.post != s.post { // whatever this one says, another bridge may have heard what came while the last was failing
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
		if m.withheld = m.withheld || w.leased[m.Group] && !leased[m.Group]; m.withheld {
			withheld = append(withheld, m)
		}
	}
	w.leased = leased
	return withheld
}

// settle drops the events that another bridge has published. If the stream has been read to its end, it lets go those that none will.
func (w *groupWatch) settle(now time.Time, published []*message, upToDate bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range published {
		if now.Sub(m.Arrived) > groupGrace/2 {
			w.behindAt = now
		}
	}
	w.drop(published)
	for m := range w.looked {
		waited := min(now.Sub(m.Arrived).Abs(), now.Sub(w.acceptingSince))
		if !m.Urgent {
			waited = min(waited, now.Sub(w.behindAt))
		}
		if upToDate && (w.leased[m.Group] || waited >= groupGrace) {
			m.withheld = false
			wake(w.work)
		}
	}
}
