package cotout

import (
	"context"
	"maps"
	"time"

	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

// What is in a client's buffer cannot be taken back, and ATAK times an event's life from when it reads that. So a client is sent
// mostAtOnce bytes, of which only the last event may soon expire, and no more until it has read them. Whatever expires before
// it is seen to have been read is followed by its withdrawal. Android shows no other program's socket, so there that is everything.
const (
	mostAtOnce = 32 << 10
	soon       = 10 * time.Minute
)

// stallTime is the least for which a live event waits for its client.
const stallTime = time.Second

// perishable is an event that a client has been sent, and may have yet to read.
type perishable struct {
	uid, kind string
	until     time.Time
}

// notePerishable takes each event that shows a word. An alarm and a message stay true until they are ended.
func (w *watcher) notePerishable(key picture.Key, e cot.Event, now time.Time) {
	if delete(w.perishables, key); e.Archived || e.Form() == "" && !e.IsBreach() {
		return
	}
	life := e.Stale.Sub(now)
	if life <= 0 || life > e.Stale.Sub(e.Time) { // it is live, and its sender's clock is not the tablet's
		life = e.Stale.Sub(e.Time)
	}
	w.perishables[key], w.mustRead = perishable{e.UID, e.Type, now.Add(max(life, stallTime))}, w.isSeen && life < soon
}

// withdrawals undoes the perishables that have expired, or all of them. The client is then sent whatever stands in their place.
func (s *screen) withdrawals(w *watcher, all bool) (events [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(w.perishables, func(key picture.Key, p perishable) bool {
		if !all && now.Before(p.until) {
			return false
		}
		events = append(events, cot.Withdrawal(now, cot.Event{UID: p.uid, Type: p.kind}))
		delete(w.sent, hashOf(key))
		w.queue(key, false, time.Time{})
		return true
	})
	return events
}

// feed sends a client its events, until ctx ends or it has read nothing for too long.
func (c *takClient) feed(ctx context.Context, connection line, patience time.Duration) {
	_, isSeen := connection.unread()
	c.screen.with(func() { c.watcher.isSeen = isSeen })
	looks := time.NewTicker(stallTime)
	defer looks.Stop()
	for {
		var events [][]byte
		select {
		case <-ctx.Done():
			return
		case <-looks.C:
			events = c.screen.withdrawals(c.watcher, false)
		case <-c.watcher.ready:
			events = c.screen.takeUpTo(c.watcher, mostAtOnce)
		}
		if cotnet.Send(connection, events...) != nil {
			break
		} else if !c.awaitUptake(ctx, connection, patience) {
			c.Count(1, "dropped the TAK client at %v, which has read nothing for %v", connection.RemoteAddr(), patience)
			break
		} else if isSeen && ctx.Err() == nil {
			c.screen.with(func() { clear(c.watcher.perishables) })
		}
	}
	c.screen.with(func() { maps.Copy(c.screen.leftUnread, c.watcher.perishables) })
	_ = connection.socket.SetLinger(0) // or the system would still send what it holds
}

// awaitUptake reports false if the client has read nothing for too long. A write shows nothing, since buffers hold minutes of events.
func (c *takClient) awaitUptake(ctx context.Context, connection line, patience time.Duration) bool {
	const leastGap, mostGap = 50 * time.Microsecond, 50 * time.Millisecond
	movedAt := time.Now()
	for left, isSeen := connection.unread(); left > 0 && sleep.For(ctx, min(max(time.Since(movedAt)/4, leastGap), mostGap)); {
		before := left
		if left, _ = connection.unread(); left < before {
			movedAt = time.Now()
		}
		isFrozen := time.Since(movedAt) >= patience
		if left > 0 && isSeen { // or else its buffer is full
			_ = cotnet.Send(connection, c.screen.withdrawals(c.watcher, isFrozen)...) // the next write fails too
			left, _ = connection.unread()
		}
		if isFrozen {
			return false
		}
	}
	return true
}
