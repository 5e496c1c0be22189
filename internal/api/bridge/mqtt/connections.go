package mqtt

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	// readAhead is how many packets may wait for the reader. Each may take a megabyte, and the last a file's size.
	readAhead = 64
	// lookGap is how often a reader with nothing to do looks at the time.
	lookGap = 100 * time.Millisecond
	// longestNap is how long a bridge may stand still before the times of its readings are in doubt.
	longestNap = 2 * time.Second
	// probeClient is added to a session's name, with random letters, for a connection that leaves nothing behind.
	probeClient = "-probe"
)

// line is a queue's connection, with what has come over it. The last of that is an error.
type line struct {
	*brokerLink
	input chan any
}

func (r *run) connect(ctx context.Context, client string) (*brokerLink, error) {
	return r.address.connect(ctx, client, r.User, r.Password)
}

// visit leaves a failure for the session's own connection to tell of.
func (r *run) visit(ctx context.Context, client string, life uint32, use func(*brokerLink)) {
	if link, err := r.connect(ctx, client); err == nil {
		defer link.hangUp(life)
		defer context.AfterFunc(ctx, func() { _ = link.Close() })()
		use(link)
	}
}

// probe sees that the broker answers before the session is opened, so that a proxy whose broker is away puts no delivery in doubt.
func (r *run) probe(ctx context.Context) error {
	for probes := 0; probes < 2 && !r.HasOneQueue; probes++ {
		l, err := r.connect(ctx, r.Name+probeClient+rand.Text()[:8])
		if errors.As(err, new(rejection)) { // the session's own connection tells of any that matters
			break
		} else if err != nil {
			return err
		}
		// A broker that has a session for a name that nobody has used gives all of a user's connections the same one.
		r.HasOneQueue, r.LacksIDs = l.SessionPresent, !l.hasSubscriptionIDs()
		defer func() {
			if r.HasOneQueue {
				l.hangUp(sessionLife)
			} else {
				l.hangUp(noLife)
			}
		}()
		defer context.AfterFunc(ctx, func() { _ = l.Close() })()
		if probes > 0 && !r.HasOneQueue {
			r.brokerCounts, r.firstID = l.countsIDs(r.Site)
		}
	}
	return nil
}

// serve reads the session until a connection breaks, or nothing is left of the session, or ctx ends.
func (r *run) serve(ctx context.Context) (err error) {
	r.removeDrafts()
	defer r.restore()
	r.visitFlag = r.flagAtBroker(ctx)
	if err := r.readFlag(); err != nil {
		return err
	} else if err := r.begin(); err != nil {
		return err
	}
	defer r.stop()
	open, closeAll := context.WithCancel(context.WithoutCancel(ctx))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer closeAll()
	lines := map[*queue]line{}
	for _, name := range slices.Concat(keeping(r.Queues, r.isWanted), keeping(r.Queues, func(name string) bool { return !r.isWanted(name) })) {
		q := r.prepare(name)
		if err := r.raiseFlag(); err != nil {
			return err
		}
		link, err := r.connect(ctx, name)
		isShut := errors.As(err, new(refusal)) || errors.As(err, new(rejection)) && !slices.Contains(r.Used, name)
		if isShut && len(lines) > 0 && !r.isWanted(name) {
			r.abandon(name)
			continue
		} else if err != nil {
			return err
		}
		context.AfterFunc(open, func() { _ = link.Close() })
		l := line{link, make(chan any, readAhead)}
		link.keep, lines[q] = r.draftHuge, l
		readers.Go(func() { l.readAll(open, r.wake) })
		if err := r.connected(q, &link.requester, link.isLocal && r.isSiteSure.Load()); err != nil {
			return err
		}
	}
	isResumed := slices.ContainsFunc(r.queues, func(q *queue) bool { return q.SessionPresent })
	if err := r.leaveSign(ctx, isResumed); err != nil {
		r.hangUp(lines, noLife)
		return err
	} else if r.lastReader == anotherFolder && isResumed {
		r.Notice("now takes session " + r.Name + " over from another folder's bridge" + oneIsEnough)
	}
	if r.lastReader = thisFolder; !r.EndsSession {
		defer bridge.InBackground(ctx, func(ctx context.Context) { r.tryBroker(ctx, isResumed) })()
	}
	if err = r.exchange(ctx, lines); err == nil {
		r.hangUp(lines, sessionLife)
	}
	return err
}

// hangUp waits a little for the broker to close, since a reset could overtake the last packets.
func (r *run) hangUp(lines map[*queue]line, life uint32) {
	for _, q := range r.queues {
		_ = lines[q].write(disconnecting(life)) // or else the session is kept
	}
	for _, l := range lines {
		linger := time.AfterFunc(lingerTime, func() { _ = l.Close() })
		for range l.input {
		}
		linger.Stop()
	}
}

func (l line) readAll(ctx context.Context, wake chan struct{}) {
	for err := error(nil); err == nil; sleep.Wake(wake) {
		var packet any
		if packet, err = l.read(); err != nil {
			packet = err
			defer close(l.input)
		}
		select {
		case l.input <- packet:
		case <-ctx.Done():
			return
		}
		for a, ok := packet.(*arrival); ok && a.isFile && len(l.input) > 0 && sleep.For(ctx, bridge.SaveGap); {
			sleep.Wake(wake)
		}
	}
}

// exchange reads a batch from each queue, and answers. Once ctx ends it goes on only to confirm what the mesh accepts.
func (r *run) exchange(ctx context.Context, lines map[*queue]line) error {
	finished, finish := context.WithCancel(context.Background())
	defer finish()
	drained := make(chan struct{})
	looks := time.NewTicker(lookGap)
	defer looks.Stop()
	for pingedAt, lookedAt := time.Now(), time.Now(); len(r.queues) > 0; {
		if cause := context.Cause(ctx); cause != nil && !r.isStopping {
			// A bridge for another broker may take this folder up, and would forget what this one has yet to be told.
			r.isStopping, r.mostOwed = true, backlog{}
			defer func() { r.mostOwed = fullBacklog }()
			defer bridge.InBackground(finished, func(ctx context.Context) {
				if !errors.As(cause, new(standby)) {
					r.Drain(ctx)
				}
				close(drained)
				sleep.For(ctx, lingerTime)
				finish()
			})()
		}
		hasPaused := bridge.HasPassed(lookedAt, longestNap)
		for _, q := range r.queues {
			if q.isLocal = lines[q].isLocal && r.isSiteSure.Load(); hasPaused {
				q.notePause(lookedAt)
			}
			if err := r.readBatch(q, lines[q].input); err != nil {
				return err
			}
		}
		lookedAt = time.Now()
		mustPing := hasPaused || time.Since(pingedAt) >= r.queues[0].pingGap()
		if mustPing {
			pingedAt = time.Now()
			r.restore()
		}
		answers := r.flush(time.Now(), mustPing)
		if err := r.keepFlag(); err != nil {
			return err
		}
		for q, out := range answers {
			if len(out) > 0 && lines[q].write(out...) != nil {
				_ = lines[q].Close() // so that its reader tells of it
			}
		}
		if bridge.IsClosed(drained) && r.isSettled() || finished.Err() != nil {
			break
		}
		select {
		case <-r.wake:
		case <-looks.C:
		}
	}
	return nil
}

func (r *run) readBatch(q *queue, input chan any) error {
	for range batch {
		if !r.HasRoom(q.name != r.Name) {
			r.Say("%s: leaving the rest with the broker", r.NoRoom())
			return nil
		} else if len(input) == 0 {
			return nil
		}
		packet := <-input
		if err, failed := packet.(error); failed {
			return err
		} else if err := r.receive(q, packet); err != nil {
			return err
		}
	}
	sleep.Wake(r.wake)
	return nil
}
