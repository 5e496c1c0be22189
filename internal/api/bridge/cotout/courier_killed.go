package cotout

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
	"tidecast/internal/host/sleep"
)

// ATAK shows as sent whatever it has written. A catcher saves what a bridge's sockets hold if the bridge is killed, but nothing can
// if the power fails. So the next run tells the crew too.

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

// takeCaught hears what an earlier run's clients had written when it died. It leaves out what that run had saved, and old positions.
func (c *courier) takeCaught(s *screen, all []catcher.Caught) (isSaved bool) {
	for _, caught := range all {
		client := newClient(s, c, newWatcher(func() {}), caught.ID)
		client.isCaught = true
		for event, err := range cot.Read(bytes.NewReader(caught.Data)) {
			if err == nil && !event.IsControl() && !event.IsDevice() && c.seniority.Admit(event, caught.Turn, client.hear) && !event.IsReceipt() {
				c.refuse(&errand{What: "What you shared or cancelled just before tidecast once stopped"}, "it was found too late, and may be out of date")
			}
		}
		client.chat.flush()
	}
	return c.save()
}

// keyOf is the same if the next run hears an event again, so that is published once. An event that comes twice in the same bytes gets a new one.
func (c *takClient) keyOf(e cot.Event) string {
	sum := sha256.Sum256(append([]byte(c.id), e.XML...))
	if c.keyed[sum] {
		return rand.Text()
	} else if len(c.keyed) >= mostKeyed {
		clear(c.keyed)
	}
	c.keyed[sum] = true
	return base32.StdEncoding.EncodeToString(sum[:15])
}

const mostKeyed = 1 << 14

// save is a cotnet.Saver. If it fails the crew is told, and the client must still be read.
func (c *takClient) save(ctx context.Context, isPressed bool) {
	if isPressed {
		c.chat.flush()
	}
	for c.chat.isHolding() && sleep.For(ctx, copyPatience/4) {
	}
	c.courier.save()
}
