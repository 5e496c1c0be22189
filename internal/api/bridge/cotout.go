package bridge

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/cot"
)

const (
	// historyStep is how many updates of history are read at a time, from the newest back.
	historyStep = 1024
	// stepTime keeps a step that the node is still fetching from holding up the others.
	stepTime = 5 * time.Second
	// holeRetry is how often the node is asked again for history that it lacked.
	holeRetry = 15 * time.Second
)

var errEnough = errors.New("read far enough")

// ToCoT serves the stream's events as a TAK streaming server, until ctx ends. It closes the listener.
// It keeps no file: the node's log is its state.
func (b *Bridge) ToCoT(ctx context.Context, listener *net.TCPListener) error {
	p := newPicture(func() {
		b.say("over %d uids or %d MiB: forgetting expired events, and then the oldest", maxUIDs, maxPictureBytes>>20)
	})
	b.Node.Trouble = func(err error) {
		if err != nil {
			b.say("%v; retrying", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		b.serve(ctx, listener, func(connection *net.TCPConn) { b.serveClient(ctx, connection, p) })
		return nil
	})
	group.Go(func() error {
		for {
			// A stranded branch's events were real, and their places lose to the new term's, so they may stay.
			if err := b.follow(ctx, p); !errors.As(err, new(*tidecast.BranchError)) {
				return err
			}
			pause(ctx, retryGap)
		}
	})
	return group.Wait()
}

func (b *Bridge) serveClient(ctx context.Context, connection net.Conn, p *picture) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	w := p.watch(hangUp)
	defer p.leave(w)
	var reader errgroup.Group
	reader.Go(func() error {
		defer hangUp()
		// The mesh carries nothing back, so what a client says of itself stops here.
		b.readStream(connection, func(cot.Event) {}, func(pong []byte) { p.tell(w, pong) })
		return nil
	})
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-w.ready:
			if send(connection, p.take(w)...) != nil {
				hangUp()
			}
		}
	}
	_ = reader.Wait()
}

// span is the updates after one number, and up to another.
type span struct{ after, through uint64 }

// follow reads what is new, what the node held at the start, and what lies between on a node that was behind.
func (b *Bridge) follow(ctx context.Context, p *picture) error {
	status, err := b.status(ctx)
	if err != nil {
		return err
	}
	var beforeLive atomic.Uint64
	beforeLive.Store(math.MaxUint64)
	readers, ctx := errgroup.WithContext(ctx)
	onward := func(after tidecast.Cursor, take func(tidecast.Update) bool) {
		readers.Go(func() error {
			return b.read(ctx, after, take, func(lacking span) { readers.Go(func() error { return b.readHistory(ctx, p, lacking) }) })
		})
	}
	add := func(u tidecast.Update, live bool) {
		if event, ok := eventIn(u); ok {
			p.add(event, u.Place(), live)
		}
	}
	onward(tidecast.Latest, func(u tidecast.Update) bool {
		beforeLive.CompareAndSwap(math.MaxUint64, u.Cursor.Seq-1)
		add(u, true)
		return true
	})
	// Reading the last update again gives a whole cursor, which notices a branch while nothing is new.
	onward(tidecast.Cursor{Seq: max(status.Delivered, 1) - 1}, func(u tidecast.Update) bool {
		last := beforeLive.Load()
		if u.Cursor.Seq <= last {
			add(u, last == math.MaxUint64 && u.Cursor.Seq > status.Delivered)
		}
		return u.Cursor.Seq < last
	})
	readers.Go(func() error { return b.readHistory(ctx, p, span{0, status.Delivered}) })
	return readers.Wait()
}

// read goes on until take returns false. It passes over what the node lacks, and reports what may yet come.
func (b *Bridge) read(ctx context.Context, after tidecast.Cursor, take func(tidecast.Update) bool, hole func(span)) error {
	for {
		err := b.Node.Subscribe(ctx, after, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if after = u.Cursor; !take(u) {
					return errEnough
				}
			}
			return nil
		})
		switch problem := apiwire.NewProblem(err); {
		case errors.Is(err, errEnough):
			return nil
		case problem.Kind != apiwire.Hole && problem.Kind != apiwire.Trimmed:
			return err
		default:
			b.say("%v; events from the updates between are missing", err)
			if problem.Kind == apiwire.Hole && after != tidecast.Latest {
				hole(span{after.Seq, problem.Resume.Seq})
			}
			if after = *problem.Resume; !take(tidecast.Update{Cursor: after}) {
				return nil
			}
		}
	}
}

// readHistory goes from the newest back, so that clients get each uid's latest event first, and no other.
func (b *Bridge) readHistory(ctx context.Context, p *picture, whole span) error {
	for spans := []span{whole}; len(spans) > 0; {
		var lacking []span
		for _, s := range spans {
			for s.through > s.after {
				step := span{s.through - min(historyStep, s.through-s.after), s.through}
				complete, err := b.readStep(ctx, p, step)
				if err != nil {
					return err
				}
				if s.through = step.after; !complete {
					lacking = append(lacking, step)
				}
			}
		}
		if spans = lacking; len(spans) > 0 && !pause(ctx, holeRetry) {
			return ctx.Err()
		}
	}
	return nil
}

func (b *Bridge) readStep(ctx context.Context, p *picture, step span) (complete bool, err error) {
	turn, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	var adds []func()
	complete = true
	err = b.read(turn, tidecast.Cursor{Seq: step.after}, func(u tidecast.Update) bool {
		if event, ok := eventIn(u); ok {
			adds = append(adds, func() { p.add(event, u.Place(), false) })
		}
		return u.Cursor.Seq < step.through
	}, func(span) { complete = false })
	for _, add := range slices.Backward(adds) {
		add()
	}
	if turn.Err() != nil {
		return false, ctx.Err()
	}
	return complete, err
}

// eventIn returns a copy of the event that an update is, if it is one.
func eventIn(u tidecast.Update) (cot.Event, bool) {
	event, err := cot.Parse(u.Body)
	event.XML = bytes.Clone(event.XML)
	return event, err == nil && !event.IsControl()
}
