package sim

import (
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/publish"
)

const (
	// turnaround is how long the publisher takes to act on an answer.
	turnaround = 100 * time.Microsecond
	// rerunPause is how long the operator takes to run a publisher again that was told that a retry cannot help.
	rerunPause = 100 * time.Millisecond
)

// publisher feeds the load to the product's own window and pipeline, and records what becomes of it.
// It runs as part of the post's host.
type publisher struct {
	sim  *Sim
	post *host
	pile *scenario.Pile

	window   publish.Window
	hashes   []uint64          // of the updates in window
	intake   publish.Intake    // of the post's present life
	pipeline *publish.Pipeline // nil between connections
	pausedTo time.Duration

	keys keys

	refused      uint64 // offers
	lastAccepted ledger.Cursor
	lastReason   string
}

func newPublisher(sim *Sim) *publisher {
	return &publisher{sim: sim, post: sim.hosts[0], pile: sim.scenario.NewPile(), keys: keys{id: ledger.PublisherID{1}, bases: []uint64{0}}}
}

// wantsMore leaves updates in the pile while the post has no room, so that the load ends when the scenario says.
func (p *publisher) wantsMore() bool {
	return p.keys.letsIn(p) && p.window.HasRoom() && (p.pipeline == nil || !p.pipeline.Holding())
}

// next is when offer next has something to do, unless an answer comes first.
func (p *publisher) next() time.Duration {
	now, due := p.post.now, scenario.Never
	if p.window.Open() < p.window.Len() && now < p.sim.scenario.Duration {
		due = now
	} else if p.wantsMore() {
		due = p.pile.Next(now)
	}
	due = min(max(due, p.pausedTo), p.post.whenClockShows(max(p.intake.Deadline(), p.post.clock())))
	if due <= now {
		return now + turnaround
	}
	return due
}

// offer sends all that is due and has room.
func (p *publisher) offer() {
	h := p.post
	if p.pipeline != nil && h.now >= p.sim.scenario.Duration {
		p.pipeline.Withdraw(h.clock())
	}
	p.intake.Resume(h.clock())
	for h.now >= p.pausedTo && h.now < p.sim.scenario.Duration && (p.window.Open() < p.window.Len() || p.takeFromPile()) {
		if p.pipeline == nil {
			p.intake.Post = h.node.Ledger()
			p.pipeline = p.intake.Open(h.clock(), p.keys.id, p.window.Settled-p.keys.base, p.answered)
		}
		p.pipeline.Send(h.clock(), p.window.Send(h.now))
	}
}

func (p *publisher) takeFromPile() bool {
	if !p.wantsMore() {
		return false
	}
	update, due := p.pile.Take(p.post.now)
	if due {
		if p.sim.capacity == standInCapacity {
			update.Body = update.Body[:standInCapacity]
		}
		hash := record.Hash(update.Body)
		p.sim.recorder.Update(record.Update{ID: update.Counter, Offered: update.Offered, Bytes: update.Cost, Hash: hash})
		p.window.AddAs(update.Body, max(len(update.Body), update.Cost))
		p.hashes = append(p.hashes, hash)
	}
	return due
}

func (p *publisher) answered(outcome ledger.Outcome) {
	if outcome.Verdict == ledger.Accepted {
		attempt := p.window.Accept()
		p.lastAccepted, p.hashes = outcome.Cursor, p.hashes[1:]
		p.record(attempt, record.Answer{
			Verdict: record.Acknowledged, Term: record.Term(outcome.Cursor.Term), Seq: outcome.Cursor.Seq, Taken: attempt.Sent + outcome.Waited,
		})
		return
	}
	p.fail(outcome.Verdict == ledger.Unknown, record.Unknown)
	if p.keys.id == reusedKey && outcome.Verdict == ledger.Refused && outcome.RetryAfter == 0 && p.post.node.Ledger().Leads() {
		p.rekey(ledger.PublisherID{3, byte(len(p.keys.bases))})
	}
	if p.pausedTo, p.lastReason = p.post.now+outcome.RetryAfter, outcome.Reason; outcome.RetryAfter == 0 {
		p.pausedTo += rerunPause
	}
}

// fail ends the pipeline, and records its open updates as refused, or as doubt if they may have been taken.
func (p *publisher) fail(inDoubt bool, doubt record.Verdict) {
	if p.pipeline != nil {
		p.pipeline.Close()
	}
	p.pipeline = nil
	for attempt, inDoubt := range p.window.Fail(inDoubt) {
		answer := record.Answer{Verdict: doubt}
		if !inDoubt {
			answer.Verdict = record.Refused
			p.refused++
		}
		p.record(attempt, answer)
	}
}

func (p *publisher) record(attempt publish.Attempt, answer record.Answer) {
	answer.Update, answer.Post, answer.Sent, answer.At = attempt.Counter, p.post.number, attempt.Sent, p.post.now
	p.sim.recorder.Answer(answer)
}

// hangUp ends the connection to the post, and every open offer with it.
func (p *publisher) hangUp(verdict record.Verdict) {
	p.fail(true, verdict)
	p.intake, p.pausedTo = publish.Intake{}, 0
}

func (p *publisher) moveTo(post *host) {
	p.hangUp(record.Unknown)
	p.post.promoting, p.post, p.keys.awaitsMove = false, post, false
	post.stir()
}

// firstUnsettled is the counter of the first update that is not yet accepted.
func (p *publisher) firstUnsettled() uint64 { return p.window.Settled + 1 }
