// Package cotin is the bridge that publishes Cursor on Target events.
package cotin

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

const (
	// lingerTime is how long a bridge that is stopping reads on from a peer that it has told so.
	lingerTime = time.Second
	// Events wait firstLook for the post's time and the state, and then go with no stamps until the bridge has those.
	firstLook = 250 * time.Millisecond
	// pongPatience is how long a ping waits for a lull. ATAK pings after 15 s of silence, and hangs up after 25.
	pongPatience = 5 * time.Second
	// longLull is asked of a sender that may only by chance have been held up between two events.
	longLull = 3 * time.Second
	// leastWholeReads shows a sender that writes one event at a time.
	leastWholeReads = 4
)

// Run publishes each event that comes to the ports as one update, until ctx ends.
// CoT has no acknowledgement, so it takes events whatever the mesh is doing, and keeps them in spools.
func Run(ctx context.Context, b *bridge.Bridge, ports []*Port) error {
	defer b.LastNotices()
	if err := b.OpenFolder(); err != nil {
		return err
	}
	b.LabelOf, b.SavesHeard = labelOf, true
	b.ConvertOldEvents("")
	o := b.NewOutbox(bridge.EventsGroup)
	o.WritesAhead = true
	groups, saved := watchGroups(o, ports), recollect(o)
	in := &intake{stamper: newStamper(), alarms: alarms{say: b.Count}}
	in.stamper.bridge, in.state = ownNumber(b), &stateKeeper{stamper: in.stamper}
	withholds := o.Withholds
	o.Withholds = func(m *bridge.Message) bool { // which hears of an earlier run's too
		in.stamper.hear(m.Stamp)
		return withholds(m)
	}
	prepare := func(ctx context.Context, s bridge.Survey) bool {
		o.ConvertOldEvents(s.Site)
		if in.stamper.hearPostsTime(s.Status.PostNow); s.Elsewhere {
			o.Say("this node is not the post. Keeping %d events until it is, or until this bridge is started with --node or --spare naming the post", o.Unaccepted())
		}
		return groups.look(ctx, s)
	}
	return o.RunBeside(ctx, prepare, func(ctx context.Context) error {
		var readers sync.WaitGroup
		readers.Go(func() { in.state.follow(ctx, b.Nodes().Any()) })
		readers.Go(func() { in.state.keepRemoving(ctx, b.Nodes()) })
		readers.Go(func() {
			for o.KeepReserve(); sleep.For(ctx, time.Second); o.KeepReserve() {
			}
		})
		select {
		case <-in.stamper.isReady:
		case <-time.After(firstLook):
		}
		catching := in.startCatching(o, ports, saved)
		defer catching.Stop()
		for _, port := range ports {
			b.Notice("taking events " + port.String())
			readers.Go(func() {
				readDatagrams(ctx, b, port, catching, func(call cotnet.Call) func(cot.Event) {
					return in.taking(call, func(e heardEvent) { addDatagram(o, port, e) })
				})
			})
			if port.streams != nil {
				serve := func(c *cotnet.Caller) {
					serveSender(ctx, o, c, in.taking(c.Call, func(e heardEvent) { addFrom(ctx, o, c, e) }))
				}
				readers.Go(func() { cotnet.Serve(ctx, b, port.streams, catching, serve) })
			}
		}
		readers.Wait()
		return nil
	})
}

func messageOf(o *bridge.Outbox, e heardEvent) *bridge.Message {
	m := &bridge.Message{Subject: e.Subject(), Body: e.Stamped(arrivalOf(o, e.Event)), Urgent: e.IsUrgent(), Stamp: e.stamp}
	if e.IsPosition() && len(e.To) == 0 {
		m.Position, m.NoFix = e.Time, e.Lat == 0 && e.Lon == 0
	}
	if m.Urgent && isDated(e.Event, time.Now()) {
		m.Key = keyOf(e.Event)
	}
	if e.clockRuns {
		m.Trailer = cot.StampBytes
	}
	return m
}

// addFrom gives a backlog the room of alerts while another connection waits for it, since that one may bring an alert.
func addFrom(ctx context.Context, o *bridge.Outbox, c *cotnet.Caller, e heardEvent) {
	m := messageOf(o, e)
	if c.Tap != nil {
		e.noteSource(m, c.Tap.ID)
	}
	o.AwaitRoom(ctx, func() bool { return m.Urgent || c.HoldsUpAnother() })
	o.Add(m)
}

func (p *Port) messageOf(o *bridge.Outbox, e heardEvent) *bridge.Message {
	m := messageOf(o, e)
	if p.group != nil {
		m.Group, m.Key = p.group.String(), keyOf(e.Event)
	}
	return m
}

// addDatagram cannot make its sender wait.
func addDatagram(o *bridge.Outbox, port *Port, e heardEvent) {
	if m := port.messageOf(o, e); o.HasRoom(m.Urgent) {
		o.Add(m)
	} else {
		o.Count(1, "lost event %q: %s", e.UID, o.NoRoom())
	}
}

func serveSender(ctx context.Context, o *bridge.Outbox, connection *cotnet.Caller, take func(cot.Event)) {
	b := o.Bridge
	// A sender that sees the stream end and stops writing loses nothing. Its time for that runs from when it is told.
	told, tell := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, func() { _ = connection.CloseWrite(); tell() })()
	w := cotnet.NewWindDown(told, b, connection.SetReadDeadline, lingerTime, connection.Unread)
	defer w.End()
	var lastRead atomic.Pointer[time.Time]
	ended, end := context.WithCancel(context.Background())
	tellOfReset := func(err error) {
		if ended.Err() == nil && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)) {
			b.Count(1, "the connection from %v was reset: any events that were still on their way are lost", connection.RemoteAddr())
		}
	}
	input := bridge.ReaderFunc(func(into []byte) (int, error) {
		n, err := w.Read(func() (int, error) { return connection.Read(into) })
		lastRead.Store(new(time.Now()))
		tellOfReset(err)
		return n, err
	})
	// A sender need not read its answers, so they must not hold up the reading of its events. And the system of one that closes
	// with an answer unread throws away what it has yet to send. So an answer waits until the sender seems to have sent all.
	// One that is held up by its link is part way through an event, nearly always.
	mayAnswer := func(asked time.Time) bool {
		whole, lull := connection.WholeReads(), time.Since(*lastRead.Load())
		isDone := whole > 1 && lull >= bridge.RetryGap || whole > 0 && lull >= longLull
		return connection.Unread() == 0 && (isDone || time.Since(asked) >= pongPatience && whole >= leastWholeReads)
	}
	pings := make(chan time.Time, 64)
	var answerer sync.WaitGroup
	answerer.Go(func() {
		for asked := range pings {
			for !mayAnswer(asked) && sleep.For(ended, bridge.SaveGap) {
			}
			if err := cotnet.Send(connection, cot.Pong(time.Now())); err != nil {
				tellOfReset(err)
				return
			}
		}
	})
	for event, err := range cotnet.Keep(input, connection.Tap, func(ctx context.Context, _ bool) { o.AwaitWriting(ctx) }) {
		switch {
		case err != nil:
			b.Count(1, "left out an event from %v: %v", connection.RemoteAddr(), err)
		case event.IsPing() && len(pings) < cap(pings):
			pings <- time.Now()
		case !event.IsControl():
			take(event)
		}
	}
	end()
	close(pings)
	defer time.AfterFunc(cotnet.LastCall, func() { _ = connection.Close() }).Stop()
	answerer.Wait()
}
