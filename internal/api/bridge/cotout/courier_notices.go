package cotout

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/cot"
)

const (
	// A crew hears that something waits after waitPatience. It hears the same news of routine things only once in newsGap.
	waitPatience, newsGap = 5 * time.Second, time.Minute
	// mostNotices are kept for a client that was away. It knows by their ids those that it has had.
	mostNotices = 64
)

// notice is what the crew has been told of something that it sent.
type notice struct {
	ID   string    `json:"id"`
	What string    `json:"what"`
	News string    `json:"news"`
	Time time.Time `json:"time"`
}

func (n notice) chat() []byte { return cot.Notice(n.ID, n.Time, n.What+" "+n.News) }

// isForSenders says that it may be another site's, so that a client which only listens is not given it later.
func (n notice) isForSenders() bool { return strings.Contains(n.News, enrolledAnew) }

// say is silent if that was the last news of the same kind of thing, less than gap ago.
func (c *courier) say(of *errand, news string, gap time.Duration) {
	var last notice
	for _, n := range c.notices {
		if n.What == of.What {
			last = n
		}
	}
	if last.News == news && time.Since(last.Time).Abs() < gap && (!of.Emergency || of.Fleeting) {
		return
	}
	n := notice{rand.Text(), of.What, news, time.Now()}
	c.keepNotice(n)
	c.file.add(courierRecord{Notice: &n})
	c.tell(n.chat())
}

// keepNotice never gives up the last word on a kind of thing for room.
func (c *courier) keepNotice(n notice) {
	c.notices = append(c.notices, n)
	for at := 0; len(c.notices) > mostNotices && at < len(c.notices); at++ {
		if slices.ContainsFunc(c.notices[at+1:], func(later notice) bool { return later.What == c.notices[at].What }) {
			c.notices = slices.Delete(c.notices, at, at+1)
		}
	}
}

// retell hands a new client the day's notices, while no other can pass them.
func (c *courier) retell(join func(chat [][]byte)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	join(c.daysNotices(false))
}

func (c *courier) daysNotices(forSenders bool) (chat [][]byte) {
	for _, n := range c.notices {
		if time.Since(n.Time) < messageLife && n.isForSenders() == forSenders {
			chat = append(chat, n.chat())
		}
	}
	return chat
}

func (c *courier) tellOfWaits(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.waiting.all() {
		isWider := e.stage == atNode && e.crews > 2*e.toldCrews
		if e.Fleeting || e.Told == e.stage && !isWider || now.Sub(e.since) < waitPatience {
			continue
		}
		news := "has NOT YET left this tablet, since its node has not taken it. It goes when that runs again."
		if e.stage == refused {
			news = fmt.Sprintf("has NOT YET left this tablet, since its node refuses it: %s. It goes when that is put right.", e.reason)
		}
		if e.stage == atNode {
			reason := cmp.Or(e.reason, "it is on its way")
			c.Say("what ATAK has sent is waiting: %s", reason)
			news = fmt.Sprintf("has NOT YET reached the command post: %s. It is saved on this tablet, so do not send it again.", reason)
		} else if c.Disk == nil || c.file.hasFailed {
			news += " It could not be saved, so send it again if this tablet restarts."
		}
		e.Told, e.toldCrews = e.stage, e.crews
		c.say(e, news, newsGap)
		c.file.note(e)
	}
}

// tellOfArrival speaks of an emergency, and of the last to arrive of the other things that the crew knows to have waited.
func (c *courier) tellOfArrival(e *errand) {
	isAwaited := func(other *errand) bool { return other.What == e.What && other.Told != "" }
	if e.Emergency || isAwaited(e) && !slices.ContainsFunc(c.waiting.laneOf(e).all(), isAwaited) {
		c.say(e, "has reached the command post.", newsGap)
	}
}

func (c *courier) fail(e *errand, why string) {
	c.Count(1, "NOT SENT from ATAK (%s): %s", e.What, why)
	switch news := fmt.Sprintf("was NOT SENT: %s.", why); {
	case e.Report.Urgent:
		c.forgetAlarms()
		c.say(e, news+" Use your voice radio.", 0)
	case e.Fleeting:
		c.say(e, news, newsGap)
	default:
		c.say(e, news, time.Second) // one line answers for many that were shared together
	}
}

func (c *courier) refuse(e *errand, why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fail(e, why)
}
