package cotout

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/host/sleep"
)

const (
	// A crew's position goes as often as keeps the whole site's to fixesASecond, within these gaps.
	fixesASecond, leastFixGap, mostFixGap = 80, 2 * time.Second, 20 * time.Second
	// An alarm that comes again within repeatLife of its last sending is the same alarm.
	repeatLife = 2 * time.Minute
	// A crew hears that something waits after waitPatience. It hears the same news of routine things only once in newsGap.
	waitPatience, newsGap = 5 * time.Second, time.Minute
	// lastTry is how long a bridge that is stopping gives its node to take what waits.
	lastTry = 2 * time.Second
	// mostTracked bounds the requests that wait at the node. A crew with more has been told that they wait.
	mostTracked = 16
)

// courier hands the node what the clients send, and tells the crew how that goes. ATAK itself shows everything as sent.
type courier struct {
	*bridge.Bridge
	// node is this tablet's. Any other would sign reports with its own name.
	node *client.Client
	tell func(text string)
	// members is about how many the site has.
	members  atomic.Uint32
	work     chan struct{}
	tracked  chan struct{}
	trackers sync.WaitGroup

	mu      sync.Mutex
	waiting errands
	// fix is the newest position, which waits until fixDue.
	fix    *errand
	fixDue time.Time
	// leader is the client whose position is the crew's.
	leader    *takClient
	leaderUID string
	alarms    map[string]raised // by subject
	toldAt    map[string]time.Time
}

type raised struct {
	kind, remarks string
	at            time.Time
}

func newCourier(b *bridge.Bridge, node *client.Client, tell func(string)) *courier {
	return &courier{
		Bridge: b, node: node, tell: tell, work: make(chan struct{}, 1), tracked: make(chan struct{}, mostTracked),
		alarms: map[string]raised{}, toldAt: map[string]time.Time{},
	}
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

// repeatsAlarm is for a beacon that sends its alarm again and again. Each urgent report would sound on every map.
func (c *courier) repeatsAlarm(subject string, e cot.Event) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.alarms[subject]
	if delete(c.alarms, subject); !e.IsEmergency() || e.IsCancel() {
		return false
	}
	if len(c.alarms) < mostTracked {
		c.alarms[subject] = raised{e.Type, e.Remarks, time.Now()}
	}
	return known && last.kind == e.Type && last.remarks == e.Remarks && time.Since(last.at) < repeatLife
}

// add does not wait, since the client's next event may be an alarm.
func (c *courier) add(e *errand) {
	e.Report.Key, e.since = rand.Text(), time.Now()
	c.mu.Lock()
	taken := true
	if e.Report.Subject == string(crew.Position) {
		c.fix = e
	} else {
		taken = c.waiting.add(e)
	}
	c.mu.Unlock()
	if sleep.Wake(c.work); !taken {
		c.fail(e, errors.New("too much is waiting for this tablet's node"))
	}
}

// next is nil if nothing is due.
func (c *courier) next(now time.Time) *errand {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fix != nil && !now.Before(c.fixDue) && c.waiting.add(c.fix) {
		c.fix, c.fixDue = nil, now.Add(min(max(time.Duration(c.members.Load())*time.Second/fixesASecond, leastFixGap), mostFixGap))
	}
	return c.waiting.first()
}

// run goes on for a moment after ctx ends, if anything waits.
func (c *courier) run(ctx context.Context) {
	defer c.trackers.Wait()
	trying, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastTry, giveUp) })
	for trying.Err() == nil {
		stopping := ctx.Err() != nil
		if e := c.next(time.Now()); e != nil {
			c.try(trying, e)
			continue
		} else if stopping {
			return
		}
		select {
		case <-ctx.Done():
		case <-c.work:
		case <-time.After(bridge.RetryGap):
		}
	}
}

func (c *courier) try(ctx context.Context, e *errand) {
	var status tidecast.ReportStatus
	var err error
	if e.isAcknowledgement() {
		err = c.node.Acknowledge(ctx, e.Order)
	} else {
		status, err = c.node.Send(ctx, e.Report)
	}
	if errors.Is(err, client.ErrUnreachable) {
		c.Say("%v; keeping what ATAK has sent", err)
		sleep.For(ctx, bridge.RetryGap)
		return
	}
	c.mu.Lock()
	again, wasLate := err != nil && e.Report.Subject != "" && !e.Fleeting, e.isLate
	if again { // the report may be too long for a subject, or the tablet may have too many
		e.Report.Subject = ""
	} else {
		c.waiting.remove(e)
	}
	c.mu.Unlock()
	switch {
	case again:
		c.Count(1, "trying an event from ATAK without its subject: %v", err)
	case err != nil:
		c.fail(e, err)
	case !e.isAcknowledgement() && !e.Fleeting:
		c.track(ctx, e, status.ID, wasLate)
	}
}

// track tells the crew if a report has to wait, and when one that has waited, or an emergency, reaches the post.
func (c *courier) track(ctx context.Context, e *errand, id string, wasLate bool) {
	if room := cap(c.tracked) - len(c.tracked); room == 0 || !e.Emergency && room <= mostTracked/2 {
		return
	}
	c.tracked <- struct{}{}
	c.trackers.Go(func() {
		defer func() { <-c.tracked }()
		var reason atomic.Value
		reason.Store("it is on its way")
		late := time.AfterFunc(waitPatience, func() {
			c.Say("what ATAK has sent is waiting: %s", reason.Load())
			c.news(e, fmt.Sprintf("%s has NOT YET reached the command post: %s. It is saved on this tablet, so do not send it again.", e.What, reason.Load()))
		})
		status, err := c.node.AwaitReport(ctx, id, func(why string) { reason.Store(why) })
		switch wasLate = !late.Stop() || wasLate; {
		case status.Loss() != nil:
			c.fail(e, status.Loss())
		case status.Fate != tidecast.ReportAccepted && (!e.Report.Urgent || !isForgotten(err)):
		case e.Emergency || wasLate:
			c.news(e, e.What+" has reached the command post.")
		}
	})
}

// isForgotten is the answer of a node that has restarted since a report was accepted or replaced.
func isForgotten(err error) bool {
	return err != nil && err.Error() == tidecast.ErrNoSuchReport.Error()
}

func (c *courier) fail(e *errand, cause error) {
	if e.Emergency {
		c.mu.Lock()
		clear(c.alarms)
		c.mu.Unlock()
	}
	c.Count(1, "NOT SENT from ATAK (%s): %v", e.What, cause)
	text := fmt.Sprintf("%s was NOT SENT: %v.", e.What, cause)
	if e.Report.Urgent {
		c.tell(text + " Use your voice radio.")
	} else {
		c.news(e, text)
	}
}

func (c *courier) refuse(what, why string) { c.fail(&errand{What: what}, errors.New(why)) }

func (c *courier) news(of *errand, text string) {
	c.mu.Lock()
	isNew := of.Emergency || time.Since(c.toldAt[text]) > newsGap
	if len(c.toldAt) > 4*mostTracked {
		clear(c.toldAt)
	}
	if isNew {
		c.toldAt[text] = time.Now()
	}
	c.mu.Unlock()
	if isNew {
		c.tell(text)
	}
}
