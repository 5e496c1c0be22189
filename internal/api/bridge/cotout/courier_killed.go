package cotout

import (
	"crypto/rand"
	"time"
)

// What a bridge's sockets hold when it is killed is lost, and ATAK shows that as sent. So the next run tells the crew.

type runMark struct {
	// Doubt is the id of the message that is due if the run ends now, or empty if none is.
	Doubt string `json:"doubt,omitzero"`
}

// listen comes before the first read, and done after the last. A doubt that nobody has been told of passes to the next run.
func (c *courier) listen() (done func()) {
	if c.file.lastRun.Doubt != "" {
		c.Notice("an earlier run did not stop in good order: what ATAK sent in its last moment may be lost")
	}
	c.markRun(func(m *runMark) { m.Doubt = rand.Text() })
	c.save()
	return func() {
		c.markRun(func(m *runMark) {
			if *m = c.file.lastRun; c.file.hasToldOfKill {
				m.Doubt = ""
			}
		})
	}
}

func (c *courier) markRun(change func(*runMark)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.file.thisRun
	if change(&c.file.thisRun); c.file.thisRun != before {
		c.file.add(courierRecord{Run: new(c.file.thisRun)})
	}
}

// newsForSender is for a client that sends, since one that only listens has lost nothing.
func (c *courier) newsForSender() [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	chat, last := c.daysNotices(true), c.file.lastRun
	if last.Doubt == "" {
		return chat
	}
	c.file.hasToldOfKill = true
	return append(chat, notice{last.Doubt, "What you sent just before tidecast stopped", "may be lost. If you sent an alert then, and get no word of it here, send it again.", time.Now()}.chat())
}
