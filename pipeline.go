package tidecast

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/protocol/ledger"
)

// roomPatience is how long a pipeline keeps offering an update that the post has no room for. Passing
// each such refusal on would make the publisher send its whole window again.
const roomPatience = time.Second

const nameReused = "this key or publisher's name was already used for a different update, number %d"

var verdicts = [...]Verdict{ledger.Unknown: Unknown, ledger.Accepted: Accepted, ledger.Refused: Refused}

type sending struct {
	body     []byte
	sent     time.Duration
	outcome  Outcome
	answered bool
}

// pipeline is the Pipeline of an embedded node. All but outcomes belongs to the node's loop.
type pipeline struct {
	node      *Node
	log       *ledger.Ledger
	publisher ledger.PublisherID
	outcomes  *mailbox.Box[Outcome]

	settled  uint64     // the counter before queue[0]
	queue    []*sending // not yet in outcomes
	offering *sending   // during its call to Offer
	offered  int        // how many of queue the ledger has seen
	// While the post has no room, the pipeline is in node.paused until resumeAt.
	resumeAt, refusedSince time.Duration
	paused                 bool
	ended                  bool
}

func (n *Node) newPipeline(from Publisher) Pipeline {
	name := sha256.Sum256([]byte(from.Name))
	return &pipeline{node: n, publisher: ledger.PublisherID(name[:]), outcomes: mailbox.New[Outcome](), settled: from.Sent}
}

func (p *pipeline) Send(bodies [][]byte) {
	p.node.turn(func(now time.Duration) {
		if p.log = p.node.core.Ledger(); p.offered == len(p.queue) {
			p.refusedSince = now
		}
		sent := p.settled + uint64(len(p.queue))
		p.node.tally.Offered(now, p.publisher, sent, sent+uint64(len(bodies)))
		batch := make([]sending, len(bodies))
		for i, body := range bodies {
			batch[i] = sending{body: body, sent: now}
			p.queue = append(p.queue, &batch[i])
		}
		if !p.paused {
			p.feed(now)
		}
	})
}

func (p *pipeline) Ready() <-chan struct{}         { return p.outcomes.Ready() }
func (p *pipeline) Take(spent []Outcome) []Outcome { return p.outcomes.Take(spent) }

func (p *pipeline) Close() {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	p.ended = true
}

// feed offers updates until the post has no room.
func (p *pipeline) feed(now time.Duration) {
	delivered := p.log.Delivered()
	for p.paused = false; !p.ended && p.offered < len(p.queue); p.refusedSince = now {
		s := p.queue[p.offered]
		p.offered++
		p.offering = s
		p.log.Offer(now, ledger.Offer{
			Publisher: p.publisher, Counter: p.settled + uint64(p.offered), Body: s.body, Streamed: len(p.queue) > 1,
			Done: func(at time.Duration, o ledger.Outcome) {
				switch {
				case p.offering == s && o.Verdict == ledger.Refused && o.RetryAfter > 0 && (p.offered > 1 || now-p.refusedSince < roomPatience):
					p.paused, p.resumeAt = true, now+min(o.RetryAfter, roomPatience)
					return
				case o.Verdict == ledger.Accepted && o.Cursor.Seq <= delivered && !p.repeats(s.body, o.Cursor.Seq):
					o = ledger.Outcome{Verdict: ledger.Refused, Reason: fmt.Sprintf(nameReused, o.Cursor.Seq)}
				case o.Verdict == ledger.Accepted && o.Cursor.Seq > delivered:
					p.node.tally.Accepted(at)
				}
				p.answer(s, Outcome{verdicts[o.Verdict], Cursor(o.Cursor), now - s.sent + o.Waited, o.Reason, o.RetryAfter})
			},
		})
		if p.offering = nil; p.paused {
			p.offered--
			p.node.paused = append(p.node.paused, p)
			return
		}
	}
}

// resumePipelines feeds those that are due, and returns when the next is.
func (n *Node) resumePipelines(now time.Duration) time.Duration {
	due := func(p *pipeline) bool { return p.resumeAt <= now }
	for i := slices.IndexFunc(n.paused, due); i >= 0; i = slices.IndexFunc(n.paused, due) {
		p := n.paused[i]
		n.paused = slices.Delete(n.paused, i, i+1)
		p.feed(now)
	}
	next := control.Never
	for _, p := range n.paused {
		next = min(next, p.resumeAt)
	}
	return next
}

// repeats reports whether body is what was accepted earlier as update seq, as far as the log can tell.
func (p *pipeline) repeats(body []byte, seq uint64) bool {
	earlier, _ := p.log.Read(ledger.Cursor{Seq: seq - 1}, 1, nil)
	return len(earlier) == 0 || bytes.Equal(earlier[0].Body, body)
}

func (p *pipeline) answer(s *sending, outcome Outcome) {
	s.outcome, s.answered = outcome, true
	for !p.ended && len(p.queue) > 0 && p.queue[0].answered {
		first := p.queue[0].outcome
		p.outcomes.Put(first)
		p.ended = first.Verdict != Accepted
		p.queue[0] = nil
		p.queue, p.offered, p.settled = p.queue[1:], p.offered-1, p.settled+1
	}
}
