package cotnet

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/host/catcher"
)

const (
	// sendBuffer is more than a sender's system holds: Linux allows 4 MiB unless it is told otherwise.
	sendBuffer = 16 << 20
	// resendTime is for another machine's segment that was lost, and lost again. Round trips are added to it.
	resendTime = 700 * time.Millisecond
	// stallTime is the silence after which a sender is given up that seemed to have more to send.
	stallTime = HangUpTime
	// A short burst adds shortCredit to a sender's slack, up to mostSlack, and a full one takes 1 away.
	shortCredit, enoughSlack, mostSlack = 3, 9, 12
	lookGap                             = 2 * time.Millisecond
)

// eventEnd also allows for UTF-16, and for a ping with no end tag.
var eventEnd = regexp.MustCompile(`(e\x00?v\x00?e\x00?n\x00?t\s*\x00?|<event\s[^<]*/)>$`)

// Caller is a connection, with what tells whether its sender has a backlog. Its one reader must have dealt with all that it has read
// before it reads again.
type Caller struct {
	*net.TCPConn
	Call
	// Tap, if set before the first read, reads the socket.
	Tap     *catcher.Tap
	queued  atomic.Bool  // behind earlier connections, so its handler has not begun
	awaited atomic.Int32 // by later ones
	done    chan struct{}

	mu        sync.Mutex
	taken     uint64    // bytes read
	idleSince time.Time // zero unless its reader is asking for more
	// A burst is what is read before the socket is found empty. TCP sends a backlog in full segments, so a short burst shows a lack of one.
	burst      int
	wasFull    bool
	slack      int
	wholeReads int
}

func NewCaller(connection *net.TCPConn) *Caller {
	return &Caller{TCPConn: connection, Call: callOf(connection), done: make(chan struct{}), wholeReads: 1}
}

func (c *Caller) Read(into []byte) (int, error) {
	source := io.Reader(c.TCPConn)
	if c.Tap != nil {
		source = c.Tap
	}
	isEmpty := c.Unread() == 0
	c.mu.Lock()
	if c.idleSince = time.Now(); c.burst > 0 && isEmpty {
		c.endBurst(socket.InflowOf(c.TCPConn).Segment)
	}
	c.mu.Unlock()
	size, err := source.Read(into)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(into[:size])
	return size, err
}

// Unread counts the bytes that have come, and that no read has given.
func (c *Caller) Unread() int {
	for {
		if kept, held := c.Tap.Kept(), socket.UnreadBytes(c.TCPConn); kept == c.Tap.Kept() { // or some were settled in between
			return max(held-kept, 0)
		}
	}
}

func (c *Caller) note(read []byte) {
	c.idleSince, c.taken, c.burst = time.Time{}, c.taken+uint64(len(read)), c.burst+len(read)
	if text := bytes.TrimRight(read, "\x00\t\r\n "); eventEnd.Match(text[max(len(text)-512, 0):]) {
		c.wholeReads++
	} else if len(text) > 0 {
		c.wholeReads = 0
	}
}

func (c *Caller) endBurst(segment int) {
	if c.wasFull = c.wholeReads == 0 && segment > 0 && c.burst%segment == 0; c.wasFull {
		c.slack = max(c.slack-1, 0)
	} else {
		c.slack = min(c.slack+shortCredit, mostSlack)
	}
	c.burst = 0
}

// WholeReads counts the reads in a row that have ended with an event. The start of the stream counts as one.
func (c *Caller) WholeReads() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wholeReads
}

// HoldsUpAnother reports that a later connection waits for this one's backlog, which is of a bounded size.
func (c *Caller) HoldsUpAnother() bool { return c.awaited.Load() > 0 }

// idleAt is how far a tap has read, if its reader has dealt with all that.
func (c *Caller) idleAt() (place int, isIdle bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(c.taken), c.Tap != nil && !c.idleSince.IsZero()
}

func (c *Caller) isDone() bool { return bridge.IsClosed(c.done) }

func (c *Caller) hasHungUp() bool { return socket.PeerHasHungUp(c.TCPConn) }

// backlog is what a connection's sender had written when its host called again.
type backlog struct {
	of    *Caller
	since time.Time
	end   uint64 // no byte of it lies beyond
	// ending says that it is all that will come: the sender has hung up, or the bridge's stop is ending the connection.
	ending bool
	// seen says that the sender's socket is on this machine, and tells what it holds.
	seen bool
}

func (c *Caller) backlog(stopping bool) backlog {
	if stopping && !c.queued.Load() || c.hasHungUp() {
		return backlog{of: c, ending: true}
	}
	unsent, seen := socket.UnsentByPeer(c.TCPConn) // first, so that what moves meanwhile counts twice and is not missed
	if !seen {
		unsent = sendBuffer
	}
	received := socket.InflowOf(c.TCPConn).Received
	c.mu.Lock()
	defer c.mu.Unlock()
	return backlog{of: c, since: time.Now(), end: max(received, c.taken) + uint64(unsent), seen: seen}
}

// await returns when the backlog has been dealt with.
func (b backlog) await() {
	if b.ending {
		<-b.of.done
		return
	}
	b.of.awaited.Add(1)
	defer b.of.awaited.Add(-1)
	for gap := lookGap; !b.of.isDone(); gap = min(gap+lookGap, LastCall) {
		unsent := 0
		if b.seen {
			unsent, _ = socket.UnsentByPeer(b.of.TCPConn) // a socket that has gone holds nothing
		} else if place, isIdle := b.of.idleAt(); isIdle && time.Since(b.since) >= resendTime {
			b.of.Tap.Settle(place) // or the start of an event would pass for bytes that wait behind a gap
		}
		if b.isOver(time.Now(), unsent, socket.InflowOf(b.of.TCPConn)) {
			return
		}
		time.Sleep(gap)
	}
}

func (b backlog) isOver(now time.Time, unsent int, inflow socket.Inflow) bool {
	c := b.of
	c.mu.Lock()
	defer c.mu.Unlock()
	resent := resendTime + 4*inflow.RoundTrip
	switch {
	case c.idleSince.IsZero():
		return false
	case c.taken >= b.end:
		return true
	case inflow.Received > c.taken:
		return false
	case b.seen:
		return unsent == 0
	case now.Sub(b.since) < resent:
		return false
	case c.wasFull || inflow.HasGap:
		return now.Sub(c.idleSince) >= stallTime && now.Sub(b.since) >= stallTime || !inflow.HasGap && b.since.Sub(c.idleSince) >= stallTime
	}
	return c.slack >= enoughSlack || now.Sub(c.idleSince) >= resent
}
