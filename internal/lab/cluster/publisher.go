package cluster

import (
	"context"
	"fmt"
	"net/url"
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
	// savedAtOnce is the most updates that share one sync of the records.
	savedAtOnce = 256
	// silenceLimit is how long a post may say nothing to an offer before that counts as having no answer.
	silenceLimit = 30 * time.Second
	// usualRefusal is how long a post may refuse offers without remark, as it does while its links form.
	usualRefusal = 5 * time.Second
)

// publisher offers the scenario's load to whichever process is the post, through the client API.
type publisher struct {
	*box
	rejoin  bool
	farPost *life // the first post, if it is on another box
	pile    *scenario.Pile
	post    atomic.Int64
	changed chan struct{} // the post, or its process, may be another

	mu       sync.Mutex
	open     []scenario.Update // recorded and not yet accepted
	ended    uint64            // the highest counter of which an attempt has been recorded
	heardAt  time.Duration     // when a post last answered
	notedAt  time.Duration     // when an offer was last accepted, or the watcher was told why one was not
	noted    string            // that reason
	progress medium.Progress
	follower scenario.Follower
	claims   []scenario.Claim // the last answers of the nodes that say that they are the post
	finished atomic.Bool
}

func newPublisher(b *box, joined time.Duration) *publisher {
	return &publisher{box: b, rejoin: joined > 0, pile: b.Scenario.NewPile(), changed: make(chan struct{}, 1)}
}

func (p *publisher) published() medium.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.progress
}

func (p *publisher) current() (int, *life) {
	node := int(p.post.Load())
	return node, p.lifeOf(node)
}

func (p *publisher) lifeOf(post int) *life {
	if m := p.byNode[post]; m != nil {
		return m.life.Load()
	}
	return p.farPost
}

func (p *publisher) run(ctx context.Context) {
	defer p.finished.Store(true)
	defer p.closeUnsent()
	if p.rejoin {
		p.resume(ctx)
	}
	ctx, cancel := context.WithDeadline(ctx, p.zero.Add(p.Scenario.Duration+answerGrace))
	defer cancel()
	p.tasks.Go(func() { p.follow(ctx) })
	var last *life
	for ctx.Err() == nil && p.now() < p.Scenario.Duration {
		if node, post := p.current(); post != nil {
			if post != last {
				page := url.URL{Scheme: "http", Host: post.http, Path: "/"}
				if token := p.tokenOf(node); token != "" {
					page.User = url.UserPassword("box", token)
				}
				p.Watcher.Note(p.now(), "publishing to the post, whose live page is at "+page.String())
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

// closeUnsent gives an end to the updates that were recorded and then found no room in the window.
func (p *publisher) closeUnsent() {
	node, _ := p.current()
	for _, update := range p.open {
		if now := p.now(); update.Counter > p.ended {
			p.recorder.Answer(record.Answer{Update: update.Counter, Post: node, Sent: now, At: now, Verdict: record.Unanswered})
		}
	}
}

// resume offers again, with the same bytes, all that an earlier life of the box recorded and did not know to be
// accepted. A box that has lost its records asks the other boxes, and records again what it must have sent.
func (p *publisher) resume(ctx context.Context) {
	accepted := p.past.accepted
	if !p.past.found && p.sleepUntil(ctx, p.now()+time.Second) {
		accepted = p.air.Share(medium.Progress{}).Published
	}
	var unrecorded, open []scenario.Update
	for counter := uint64(1); ; counter++ {
		at, known := p.past.offered[counter]
		if !known {
			at = min(p.now(), p.Scenario.Duration-1)
		}
		if !known && counter > accepted {
			break
		}
		if update, due := p.pile.Take(at); due && counter > accepted {
			open = append(open, update)
		} else if due && !known {
			unrecorded = append(unrecorded, update)
		}
		if len(unrecorded) == savedAtOnce {
			p.save(unrecorded)
			unrecorded = nil
		}
	}
	p.save(slices.Concat(unrecorded, open))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.progress.Published, p.open = accepted, open
}

// save comes before any of the updates is sent, so that nothing can be delivered which died unrecorded with this box.
func (p *publisher) save(updates []scenario.Update) {
	rows := make([]record.Update, len(updates))
	for i, update := range updates {
		rows[i] = record.Update{ID: update.Counter, Offered: update.Offered, Bytes: update.Cost, Hash: record.Hash(update.Body)}
	}
	if err := p.recorder.SaveUpdates(p.Out, rows); err != nil {
		p.fail(int(p.post.Load()), fmt.Errorf("its publisher's records: %w", err))
	}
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
		Publisher: tidecast.Publisher{Name: "load", Sent: p.published().Published, Labelled: p.Scenario.UsesSubjects()},
		Bodies:    bodies,
		Window:    window(p.Scenario),
		Report:    func(attempt client.Attempt) { p.answered(node, attempt) },
	})
}

// offered is an update as the stream takes it. A real removal has no body for the checker to know it by, so it expires at once instead.
func (p *publisher) offered(update scenario.Update) []byte {
	if !p.Scenario.UsesSubjects() {
		return update.Body
	}
	if update.Label.Removes {
		update.Label.Removes, update.Label.Expires = false, time.Millisecond
	}
	body, _ := update.Label.Prefix(update.Body) // a load's labels are short
	return body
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

func (p *publisher) feed(ctx context.Context, updates []scenario.Update, bodies chan<- []byte) {
	defer close(bodies)
	for {
		for _, update := range updates {
			select {
			case bodies <- p.offered(update):
			case <-ctx.Done():
				return
			}
		}
		if !p.sleepUntil(ctx, min(p.pile.Next(p.now()), p.Scenario.Duration)) || p.now() >= p.Scenario.Duration {
			return
		}
		updates = p.takeDue()
	}
}

// takeDue moves updates from the pile to the records and to those that are open.
func (p *publisher) takeDue() (updates []scenario.Update) {
	for bytes := 0; len(updates) < savedAtOnce && bytes < savedAtOnce*1024; {
		update, due := p.pile.Take(p.now())
		if !due {
			break
		}
		updates, bytes = append(updates, update), bytes+len(update.Body)
	}
	p.save(updates)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = append(p.open, updates...)
	return updates
}

func (p *publisher) answered(node int, attempt client.Attempt) {
	answer := record.Answer{Update: attempt.Counter, Post: node, Sent: attempt.Sent.Sub(p.zero), At: p.now(), Verdict: record.Unknown}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case attempt.Verdict == tidecast.Refused:
		answer.Verdict = record.Refused
	case attempt.Verdict == tidecast.Accepted:
		answer.Verdict, answer.Taken = record.Acknowledged, answer.Sent+attempt.Waited
		answer.Term, answer.Seq = record.Term(attempt.Cursor.Term), attempt.Cursor.Seq
		p.open = p.open[1:]
		p.progress.Published, p.progress.Highest = attempt.Counter, max(p.progress.Highest, answer.Seq)
	case answer.At-max(answer.Sent, p.heardAt) > silenceLimit:
		answer.Verdict = record.Unanswered // it was the client that gave up
	}
	if p.ended = max(p.ended, attempt.Counter); answer.Verdict != record.Unanswered {
		p.heardAt = answer.At
	}
	p.recorder.Answer(answer)
	p.explain(node, attempt.Outcome)
}

// explain tells the watcher why offers are not accepted, at once if no retry can help.
func (p *publisher) explain(node int, outcome tidecast.Outcome) {
	if now := p.now(); outcome.Verdict == tidecast.Accepted {
		p.noted, p.notedAt = "", now
	} else if outcome.Reason != p.noted && (outcome.Verdict == tidecast.Refused && outcome.RetryAfter == 0 || now > p.notedAt+usualRefusal) {
		p.noted, p.notedAt = outcome.Reason, now
		p.Watcher.Note(now, fmt.Sprintf("%s is not accepting updates: %s", nodeName(node), outcome.Reason))
	}
}
