package bridge

import (
	"bytes"
	"context"
	"errors"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/internal/api/cot"
)

const (
	// lingerTime is how long a bridge that is stopping reads on from a peer that it has told so.
	lingerTime = time.Second
	// pongPatience is how long a ping waits for a lull. ATAK pings after 15 s of silence, and hangs up after 25.
	pongPatience = 5 * time.Second
	// longLull is asked of a sender that may only by chance have been held up between two events.
	longLull = 3 * time.Second
	// leastWholeReads shows a sender that writes one event at a time.
	leastWholeReads = 4
	cotGroup        = "cot-in"
)

// eventEnd also allows for UTF-16, and for a ping with no end tag.
var eventEnd = regexp.MustCompile(`(e\x00?v\x00?e\x00?n\x00?t\s*\x00?|<event\s[^<]*/)>$`)

// FromCoT publishes each event that comes to the ports as one update, until ctx ends.
// CoT has no acknowledgement, so it takes events whatever the mesh is doing, and keeps them in spools.
func (b *Bridge) FromCoT(ctx context.Context, ports []*Port) error {
	defer b.lastNotices()
	if err := b.openFolder(); err != nil {
		return err
	}
	b.convertOldEvents("")
	b.barOldRelease(firstOldEvents)
	o := b.newOutbox(cotGroup)
	groups := o.watchGroups(ports)
	prepare := func(ctx context.Context, s survey) bool {
		o.convertOldEvents(s.site)
		o.barOldRelease(firstOldEvents)
		if s.elsewhere {
			o.say("this node is not the post. Keeping %d events until it is, or until this bridge is started with --node or --spare naming the post", o.unaccepted())
		}
		return groups.look(ctx, s)
	}
	return o.runBeside(ctx, prepare, func(ctx context.Context) error {
		var readers sync.WaitGroup
		for _, port := range ports {
			b.Notice("taking events " + port.String())
			readers.Go(func() { b.readDatagrams(ctx, port, func(e cot.Event) { o.addDatagram(port, e) }) })
			if port.streams != nil {
				take := func(e cot.Event) { o.addWhenThereIsRoom(ctx, messageOf(e)) }
				readers.Go(func() { b.serve(ctx, port.streams, func(c *net.TCPConn) { b.serveSender(ctx, c, take) }) })
			}
		}
		readers.Wait()
		return nil
	})
}

func messageOf(e cot.Event) *message {
	m := &message{Subject: e.Subject(), Body: cot.Stamp(e.XML, time.Now()), Urgent: e.IsEmergency() || e.IsChat()}
	if e.IsPosition() && len(e.To) == 0 {
		m.Position, m.NoFix = e.Time, e.Lat == 0 && e.Lon == 0
	}
	return m
}

const noRoom = "the mesh is behind, and the bridge has no room for more in memory or on its disk"

// addDatagram cannot make its sender wait.
func (o *outbox) addDatagram(port *Port, e cot.Event) {
	m := messageOf(e)
	if port.group != nil {
		m.Group, m.Key = port.group.String(), keyOf(e)
	}
	if o.hasRoom(m.Urgent) {
		o.add(m)
	} else {
		o.count(1, "lost event %q: "+noRoom, e.UID)
	}
}

// addWhenThereIsRoom waits no longer once ctx has ended, since a socket holds only so much.
func (o *outbox) addWhenThereIsRoom(ctx context.Context, m *message) {
	for !o.hasRoom(m.Urgent) && pause(ctx, saveGap) {
		o.say(noRoom + ": senders must wait")
	}
	o.add(m)
}

func (b *Bridge) serveSender(ctx context.Context, connection *net.TCPConn, take func(cot.Event)) {
	// A sender that sees the stream end and stops writing loses nothing.
	defer context.AfterFunc(ctx, func() { _ = connection.CloseWrite() })()
	w := b.windDown(ctx, connection.SetReadDeadline, lingerTime, func() int { return unreadBytes(connection) })
	defer w.end()
	var lastRead atomic.Pointer[time.Time]
	var wholeReads atomic.Int64 // in a row, that have ended with an event
	wholeReads.Store(1)         // for the start of the stream
	ended, end := context.WithCancel(context.Background())
	tellOfReset := func(err error) {
		if ended.Err() == nil && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)) {
			b.say("the connection from %v was reset: any events that were still on their way are lost", connection.RemoteAddr())
		}
	}
	input := readerFunc(func(into []byte) (int, error) {
		n, err := w.read(func() (int, error) { return connection.Read(into) })
		lastRead.Store(new(time.Now()))
		if text := bytes.TrimRight(into[:n], "\x00\t\r\n "); eventEnd.Match(text[max(len(text)-512, 0):]) {
			wholeReads.Add(1)
		} else if len(text) > 0 {
			wholeReads.Store(0)
		}
		tellOfReset(err)
		return n, err
	})
	// A sender need not read its answers, so they must not hold up the reading of its events. And the system of one that closes
	// with an answer unread throws away what it has yet to send. So an answer waits until the sender seems to have sent all.
	// One that is held up by its link is part way through an event, nearly always.
	mayAnswer := func(asked time.Time) bool {
		whole, lull := wholeReads.Load(), time.Since(*lastRead.Load())
		isDone := whole > 1 && lull >= retryGap || whole > 0 && lull >= longLull
		return unreadBytes(connection) == 0 && (isDone || time.Since(asked) >= pongPatience && whole >= leastWholeReads)
	}
	pings := make(chan time.Time, 64)
	var answerer sync.WaitGroup
	answerer.Go(func() {
		for asked := range pings {
			for !mayAnswer(asked) && pause(ended, saveGap) {
			}
			if err := send(connection, cot.Pong(time.Now())); err != nil {
				tellOfReset(err)
				return
			}
		}
	})
	b.readStream(input, connection.RemoteAddr(), take, func(cot.Event) {
		select {
		case pings <- time.Now():
		default:
		}
	})
	end()
	close(pings)
	defer time.AfterFunc(lastCall, func() { _ = connection.Close() }).Stop()
	answerer.Wait()
}
