package sim

import (
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
)

const (
	// The publisher offers until the post refuses, or this much is open. That is seconds of any load,
	// so the post sets the pace and the publisher never does.
	mostOpen, mostOpenBytes = 1 << 16, 16 << 20

	// turnaround is how long the publisher takes to act on an answer.
	turnaround = 100 * time.Microsecond
	// retryPause follows an answer that names no time to wait.
	retryPause = 100 * time.Millisecond
)

// publisher offers the load to the post, in order, and offers again what was not accepted. It runs
// as part of the post's host.
type publisher struct {
	sim  *Sim
	post *host
	pile *scenario.Pile
	id   ledger.PublisherID

	unsettled []*offer // taken from the pile; the first is not yet accepted
	unsent    int      // no update before this one in unsettled needs an offer
	open      int      // offers without an answer
	openBytes int
	pausedTo  time.Duration
	call      int // counts connections, so that an answer on an old one is ignored

	accepted     uint64 // updates
	refused      uint64 // offers
	lastAccepted ledger.Cursor
	lastReason   string
}

// offer is one update, and its latest offer.
type offer struct {
	scenario.Update
	body           []byte
	sent           time.Duration
	open, accepted bool
}

func newPublisher(sim *Sim) *publisher {
	return &publisher{sim: sim, post: sim.hosts[0], pile: sim.scenario.NewPile(), id: ledger.PublisherID{1}}
}

func (p *publisher) hasRoom() bool {
	return p.open < mostOpen && p.openBytes < mostOpenBytes && p.post.now < p.sim.scenario.Duration
}

// next is when offer next has something to do, unless an answer comes first.
func (p *publisher) next() time.Duration {
	if !p.hasRoom() {
		return scenario.Never
	}
	due := p.post.now
	if p.unsent == len(p.unsettled) {
		due = p.pile.Next(due)
	}
	if due <= p.post.now {
		due = p.post.now + turnaround
	}
	return max(due, p.pausedTo)
}

// offer sends all that is due and has room.
func (p *publisher) offer() {
	// A post that answers at once must not keep this loop, and so the clock, in place.
	for sent := 0; sent < mostOpen && p.hasRoom() && p.post.now >= p.pausedTo; sent++ {
		if p.unsent == len(p.unsettled) && !p.takeFromPile() {
			return
		}
		o := p.unsettled[p.unsent]
		p.unsent++
		if !o.open && !o.accepted {
			p.send(o)
		}
	}
}

func (p *publisher) takeFromPile() bool {
	update, due := p.pile.Take(p.post.now)
	if !due {
		return false
	}
	o := &offer{Update: update, body: p.sim.payload(nil, update.Counter, update.Size)}
	p.sim.recorder.Update(record.Update{ID: o.Counter, Offered: o.Offered, Bytes: o.Size, Hash: record.Hash(o.body)})
	p.unsettled = append(p.unsettled, o)
	return true
}

// payload appends the bytes that travel for an update of that size.
func (s *Sim) payload(into []byte, counter uint64, size int) []byte {
	if s.capacity == standInCapacity {
		size = standInCapacity
	}
	return scenario.Payload(into, s.scenario.Seed, counter, size)
}

func (p *publisher) send(o *offer) {
	o.open, o.sent = true, p.post.now
	p.open++
	p.openBytes += o.Size
	call := p.call
	p.post.node.Ledger().Offer(p.post.clock(), ledger.Offer{
		Publisher: p.id, Counter: o.Counter, Body: o.body, Streamed: true,
		Done: func(_ time.Duration, outcome ledger.Outcome) {
			if call == p.call {
				p.answered(o, outcome)
			}
		},
	})
}

func (p *publisher) answered(o *offer, outcome ledger.Outcome) {
	if !o.open {
		panic("the post answered one offer twice")
	}
	if outcome.Verdict == ledger.Accepted {
		p.close(o, record.Answer{
			Verdict: record.Acknowledged, Term: record.Term(outcome.Cursor.Term), Seq: outcome.Cursor.Seq, Taken: o.sent + outcome.Waited,
		})
		o.accepted, p.lastAccepted = true, outcome.Cursor
		p.accepted++
		for len(p.unsettled) > 0 && p.unsettled[0].accepted {
			p.unsettled[0] = nil
			p.unsettled, p.unsent = p.unsettled[1:], max(p.unsent-1, 0)
		}
		return
	}
	verdict, wait := record.Unknown, retryPause
	if outcome.Verdict == ledger.Refused {
		verdict = record.Refused
		p.refused++
	}
	if outcome.RetryAfter > 0 {
		wait = outcome.RetryAfter
	}
	p.close(o, record.Answer{Verdict: verdict})
	p.unsent = min(p.unsent, int(o.Counter-p.unsettled[0].Counter))
	p.pausedTo, p.lastReason = p.post.now+wait, outcome.Reason
}

func (p *publisher) close(o *offer, answer record.Answer) {
	answer.Update, answer.Post, answer.Sent, answer.At = o.Counter, p.post.number, o.sent, p.post.now
	p.sim.recorder.Answer(answer)
	o.open = false
	p.open--
	p.openBytes -= o.Size
}

// hangUp ends the connection to the post, and every open offer with it.
func (p *publisher) hangUp(verdict record.Verdict) {
	for _, o := range p.unsettled {
		if o.open {
			p.close(o, record.Answer{Verdict: verdict})
		}
	}
	p.call++
	p.unsent, p.pausedTo = 0, 0
}

func (p *publisher) moveTo(post *host) {
	p.hangUp(record.Unknown)
	p.post.promoting, p.post = false, post
	post.stir()
}

// firstUnsettled is the counter of the first update that is not yet accepted.
func (p *publisher) firstUnsettled() uint64 {
	if len(p.unsettled) > 0 {
		return p.unsettled[0].Counter
	}
	return p.accepted + 1
}
