package cotout

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/sleep"
)

const (
	// A crew's position goes as often as keeps the whole site's to fixesASecond, within these gaps.
	fixesASecond, leastFixGap, mostFixGap = 80, 2 * time.Second, 20 * time.Second
	// lastTry is how long a bridge that is stopping gives its node to take what waits.
	lastTry = 2 * time.Second
	// orderPatience is how long a node that has lost an order is given to get it again, and take its acknowledgement.
	orderPatience = 10 * time.Minute
)

// courier sees what the clients send into the stream, and tells the crew how that goes. ATAK itself shows everything as sent.
//
// It keeps a report, on disk too, until the node says of that very report that it is accepted or replaced. No error of the node's
// ends one. Whatever the node does not have is sent again under its key, and so is published once.
type courier struct {
	*bridge.Bridge
	// node is this tablet's. Any other would sign reports with its own name.
	node *client.Client
	tell func(chat []byte)
	// members is about how many the site has, and name is this tablet's, once its node has said.
	members atomic.Uint32
	name    atomic.Pointer[cot.Crew]

	mu      sync.Mutex
	waiting errands
	notices []notice
	file    courierFile
	// fix is the newest position, which waits until fixDue.
	fix    *errand
	fixDue time.Time
	// leader is the client whose position is the crew's.
	leader    *takClient
	leaderUID string
	alarms    map[string]raised // by subject

	seniority cotnet.Seniority
}

func newCourier(b *bridge.Bridge, node *client.Client, tell func([]byte)) *courier {
	c := &courier{Bridge: b, node: node, tell: tell, alarms: map[string]raised{}}
	c.waiting.bySubject, c.file.changed = map[string]*errand{}, make(chan struct{}, 1)
	for _, l := range c.waiting.lanes() {
		l.added = make(chan struct{}, 1)
	}
	return c
}

// leads gives the crew's position to the first device that is connected.
func (c *courier) leads(client *takClient, uid string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == nil || c.leaderUID == uid {
		c.leader, c.leaderUID = client, uid
	}
	return c.leader == client
}

func (c *courier) leave(client *takClient) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == client {
		c.leader = nil
	}
}

// add does not wait, since the client's next event may be an alarm.
func (c *courier) add(e *errand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.waiting.laneOf(e)
	switch e.Report.Key = cmp.Or(e.Report.Key, rand.Text()); {
	case c.file.loaded[e.Report.Key] != nil:
	case e.Report.Subject == string(crew.Position):
		c.fix = e
	case l.bytes > errandsRoom:
		c.fail(e, "too much is waiting on this tablet")
	default:
		c.enter(e)
		c.noteSent(e.label)
	}
	sleep.Wake(l.added)
}

func (c *courier) enter(e *errand) {
	e.reach(untaken, "")
	replaced := c.waiting.add(e)
	if replaced != nil && replaced.What == e.What {
		e.Told = replaced.Told
	}
	c.file.note(e)
	c.end(replaced)
}

func (c *courier) end(e *errand) (waited bool) {
	if waited = c.waiting.remove(e); waited {
		c.file.note(e)
	}
	return waited
}

// due lists a lane's errands that the node has, or those that it has not.
func (c *courier) due(now time.Time, l *lane, taken bool) []*errand {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l == &c.waiting.routine && c.fix != nil && !now.Before(c.fixDue) {
		c.enter(c.fix)
		c.fix, c.fixDue = nil, now.Add(min(max(time.Duration(c.members.Load())*time.Second/fixesASecond, leastFixGap), mostFixGap))
	}
	return slices.DeleteFunc(l.all(), func(e *errand) bool { return taken == (e.ID == "") })
}

// run goes on for a moment after ctx ends, if anything waits.
func (c *courier) run(ctx context.Context) {
	trying, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastTry, giveUp) })
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for _, l := range c.waiting.lanes() {
		lanes.Go(func() {
			for isLast := false; !isLast; {
				isLast = ctx.Err() != nil
				c.askAfter(trying, l)
				c.handOver(trying, l)
				select {
				case <-ctx.Done():
				case <-l.added:
				case <-time.After(bridge.RetryGap):
				}
			}
		})
	}
	for sleep.For(ctx, bridge.RetryGap) {
		c.tellOfWaits(time.Now())
	}
}

// handOver stops at a report that the node does not take, so that the rest keep their order.
func (c *courier) handOver(ctx context.Context, l *lane) {
	if len(c.due(time.Now(), l, false)) == 0 || !c.confirmMember(ctx) {
		return
	}
	for _, e := range c.due(time.Now(), l, false) {
		var status tidecast.ReportStatus
		var err error
		if e.isAcknowledgement() {
			_, err = c.node.Acknowledge(ctx, e.Order)
		} else {
			status, err = c.node.SendParcel(ctx, e.parcel(), func(key string) { c.noteTry(e, key) })
		}
		if err != nil && c.isHeldUp(e, err) || err == nil && !c.settle(e, status) {
			return
		}
	}
}

func (c *courier) noteTry(e *errand, drawnKey string) {
	c.mu.Lock()
	isNew := e.DrawnKey != drawnKey
	if e.DrawnKey, e.untried = drawnKey, false; isNew {
		c.file.note(e)
	}
	if c.mu.Unlock(); isNew && !e.Fleeting {
		c.save()
	}
}

// isHeldUp takes the node's error, and reports whether the rest of the lane must wait.
func (c *courier) isHeldUp(e *errand, err error) bool {
	c.Say("%v; keeping what ATAK has sent", err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if seeksOrder := e.isAcknowledgement() && errors.Is(err, client.ErrBusy); errors.Is(err, client.ErrUnreachable) && !seeksOrder {
		return true
	}
	if e.reach(refused, err.Error()); e.Fleeting || e.isAcknowledgement() && time.Since(e.since) > orderPatience {
		c.end(e)
		c.fail(e, e.reason)
	}
	return !e.Fleeting && !e.isAcknowledgement()
}

// askAfter learns what has become of the reports that the node took.
func (c *courier) askAfter(ctx context.Context, l *lane) {
	taken := c.due(time.Now(), l, true)
	if len(taken) == 0 {
		return
	}
	var parcels []client.Parcel
	for _, e := range taken {
		parcels = append(parcels, e.parcel())
	}
	found, _ := c.node.TraceParcels(ctx, parcels) // it is asked again
	for i, status := range found {
		c.settle(taken[i], status)
	}
}

// settle takes the node's word on an errand. It reports false if the node does not have it.
func (c *courier) settle(e *errand, status tidecast.ReportStatus) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case e.isAcknowledgement() || e.Fleeting || status.Fate == tidecast.ReportReplaced:
		c.end(e)
	case status.Fate == tidecast.ReportAccepted:
		if c.end(e) {
			c.tellOfArrival(e)
		}
	case status.Fate == tidecast.ReportQueued:
		e.crews = status.Crews
		if e.reach(atNode, status.Reason); e.ID != status.ID {
			e.ID = status.ID
			c.file.note(e)
		}
	default:
		e.ID = ""
		e.reach(untaken, "")
		return false
	}
	return true
}
