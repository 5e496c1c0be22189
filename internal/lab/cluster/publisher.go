package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/lab/cluster/medium"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

const (
	// answerGrace is how long after the load ends the publisher waits for answers to what it has sent.
	answerGrace = 5 * time.Second
	// retryEvery paces offers to a post that says a retry cannot help, as a spare does until it is promoted.
	retryEvery = 500 * time.Millisecond
	// updatesToAPacket is about the most that a packet holds of a real feed.
	updatesToAPacket = 40
)

// publisher offers the scenario's load to whichever process is the post, through the client API.
type publisher struct {
	*box
	rejoin  bool
	pile    *scenario.Pile
	post    atomic.Int64
	changed chan struct{} // the post, or its process, may be another

	mu       sync.Mutex
	open     []scenario.Update // taken from the pile and not yet accepted
	progress medium.Progress
	finished atomic.Bool
}

func newPublisher(b *box, joined time.Duration) *publisher {
	return &publisher{box: b, rejoin: joined > 0, pile: b.Scenario.NewPile(), changed: make(chan struct{}, 1)}
}

func (p *publisher) moveTo(node int) {
	p.post.Store(int64(node))
	p.wake()
}

func (p *publisher) wake() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *publisher) published() medium.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.progress
}

func (p *publisher) current() (int, *life) {
	node := int(p.post.Load())
	return node, p.byNode[node].life.Load()
}

func (p *publisher) run(ctx context.Context) {
	defer p.finished.Store(true)
	if p.rejoin {
		p.resume(ctx)
	}
	ctx, cancel := context.WithDeadline(ctx, p.zero.Add(p.Scenario.Duration+answerGrace))
	defer cancel()
	var last *life
	for ctx.Err() == nil && p.now() < p.Scenario.Duration {
		if node, post := p.current(); post != nil {
			if post != last {
				p.Watcher.Note(p.now(), fmt.Sprintf("publishing to the post, whose live page is at http://%s/", post.http))
			}
			last = post
			p.offerTo(ctx, node, post)
		}
		if _, post := p.current(); post == nil || post == last {
			select {
			case <-ctx.Done():
			case <-p.changed:
			case <-time.After(retryEvery):
			}
		}
	}
}

// resume goes on after the last update that an earlier life of the box knew to be accepted. A box
// that has lost its records asks the other boxes, and records again what it must have sent.
func (p *publisher) resume(ctx context.Context) {
	accepted := p.past.accepted
	if !p.past.found && p.sleepUntil(ctx, p.now()+time.Second) {
		accepted = p.air.Share(medium.Progress{}).Published
	}
	for counter := uint64(1); counter <= accepted; counter++ {
		at, known := p.past.offered[counter]
		if !known {
			at = min(p.now(), p.Scenario.Duration-1)
		}
		if update, due := p.pile.Take(at); due && !known {
			p.body(update)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.progress.Published = accepted
}

// body records an update, and returns its bytes.
func (p *publisher) body(update scenario.Update) []byte {
	p.recorder.Update(record.Update{ID: update.Counter, Offered: update.Offered, Bytes: update.Cost, Hash: record.Hash(update.Body)})
	return update.Body
}

// offerTo publishes until the load ends, that process is no longer the post, or it refuses for good.
func (p *publisher) offerTo(ctx context.Context, node int, post *life) {
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer cancel()
	defer context.AfterFunc(post.ctx, cancel)()
	bodies := make(chan []byte)
	again := append([]scenario.Update(nil), p.open...)
	helpers.Go(func() { p.feed(ctx, again, bodies) })
	helpers.Go(func() {
		for _, current := p.current(); current == post && ctx.Err() == nil; _, current = p.current() {
			select {
			case <-ctx.Done():
			case <-p.changed:
			}
		}
		cancel()
	})
	// Every way in which this can fail is an attempt's outcome, and so is in the records.
	_ = post.client.Publish(ctx, client.Stream{
		Publisher: tidecast.Publisher{Name: "load", Sent: p.published().Published},
		Bodies:    bodies,
		Window:    window(p.Scenario),
		Report:    func(attempt client.Attempt) { p.answered(node, attempt) },
	})
}

// window is six seconds of the fastest link. Answers can be seconds late round a loop, so less can
// starve the post, and more is only left waiting when the load ends.
func window(s *scenario.Scenario) int {
	fastest := 400.0
	for _, link := range s.Links {
		fastest = max(fastest, link.PPS)
	}
	if slices.ContainsFunc(s.Load, func(load scenario.Load) bool { return load.Feed != nil }) {
		fastest *= updatesToAPacket
	}
	return int(6 * fastest)
}

func (p *publisher) feed(ctx context.Context, again []scenario.Update, bodies chan<- []byte) {
	defer close(bodies)
	for {
		var update scenario.Update
		if len(again) > 0 {
			update, again = again[0], again[1:]
		} else {
			if !p.sleepUntil(ctx, min(p.pile.Next(p.now()), p.Scenario.Duration)) || p.now() >= p.Scenario.Duration {
				return
			}
			var due bool
			if update, due = p.pile.Take(p.now()); !due {
				continue
			}
			p.mu.Lock()
			p.open = append(p.open, update)
			p.mu.Unlock()
		}
		select {
		case bodies <- p.body(update):
		case <-ctx.Done():
			return
		}
	}
}

func (p *publisher) answered(node int, attempt client.Attempt) {
	answer := record.Answer{Update: attempt.Counter, Post: node, Sent: attempt.Sent.Sub(p.zero), At: p.now(), Verdict: record.Unknown}
	switch attempt.Verdict {
	case tidecast.Refused:
		answer.Verdict = record.Refused
	case tidecast.Accepted:
		answer.Verdict, answer.Taken = record.Acknowledged, answer.Sent+attempt.Waited
		answer.Term, answer.Seq = record.Term(attempt.Cursor.Term), attempt.Cursor.Seq
		p.mu.Lock()
		p.open = p.open[1:]
		p.progress.Published, p.progress.Highest = attempt.Counter, max(p.progress.Highest, answer.Seq)
		p.mu.Unlock()
	}
	p.recorder.Answer(answer)
}
