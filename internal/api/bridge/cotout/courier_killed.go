package cotout

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base32"
	"io"
	"sync/atomic"
	"time"

	"tidecast/internal/api/bridge"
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
func (c *courier) takeCaught(s *screen, all []catcher.Caught) {
	for _, caught := range all {
		client := newClient(s, c, &watcher{conversation: newConversation()}, caught.ID)
		client.isCaught = true
		for event, err := range cot.Read(bytes.NewReader(caught.Data)) {
			if err == nil && !event.IsControl() && !event.IsDevice() {
				client.hear(event)
			}
		}
		if client.chat.flush(); c.save() {
			caught.Remove()
		}
	}
	c.file.loaded = nil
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

const mostKeyed, endTag = 1 << 14, "</event>"

// saving reads a client's connection. Its caller must have heard all that it has read before it reads again.
// Those bytes leave the socket once the courier has saved what came of them. stop does that with the rest.
func (c *takClient) saving(connection line) (_ io.Reader, stop func()) {
	// These are places between two events: the last that has been read, and the last that has been heard.
	var read int
	var heard atomic.Int64
	due, tap := make(chan struct{}, 1), connection.tap
	settle := func(place int) {
		c.courier.save() // if that fails the crew is told, and the client must still be read
		tap.Settle(place)
	}
	stopSettling := bridge.InBackground(context.Background(), func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-due:
			}
			place := int(heard.Load())
			for c.chat.isHolding() && sleep.For(ctx, copyPatience/4) {
			}
			if ctx.Err() == nil {
				settle(place)
			}
		}
	})
	return bridge.ReaderFunc(func(into []byte) (int, error) {
		if heard.Swap(int64(read)) != int64(read) {
			sleep.Wake(due)
		}
		for _, place := range []int{read, tap.Place()} { // the second only for an event that is too long to be sent
			if tap.IsFull() {
				c.chat.flush()
				settle(place)
			}
		}
		n, err := connection.Read(into)
		_, isSecured := connection.Conn.(*tls.Conn)
		if at := bytes.LastIndex(into[:n], []byte(endTag)); at >= 0 && !isSecured {
			read = tap.Place() - len(bytes.TrimLeft(into[at+len(endTag):n], " \r\n"))
		} else if n < len(into) && bytes.HasSuffix(bytes.TrimSpace(into[:n]), []byte(endTag)) { // and so ends its record
			read = tap.Place()
		}
		return n, err
	}), func() { stopSettling(); c.chat.flush(); settle(tap.Place()) }
}
