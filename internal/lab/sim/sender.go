package sim

import (
	"fmt"
	"slices"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/publish"
)

// rerunPause is how long the operator takes to run a publisher again that was told that a retry cannot help.
const rerunPause = 100 * time.Millisecond

var usualKey, reusedKey, urgentKey = ledger.PublisherID{1}, ledger.PublisherID{2}, ledger.PublisherID{4}

// sender offers updates in order under one key, through the product's own window and pipeline.
type sender struct {
	publisher *publisher
	key       ledger.PublisherID
	window    publish.Window
	pipeline  *publish.Pipeline // nil between connections
	pausedTo  time.Duration
	open      openUpdates
	old       []ledger.Offer // see RetryOld
	// reuseDue says that the next new update starts reusedKey afresh, once all before it are accepted.
	reuseDue, awaitsMove bool
}

// openUpdates is what a sender has in its window.
type openUpdates struct {
	first       uint64 // the window's count for the first of them
	ids, hashes []uint64
	bodies      [][]byte
	// bases has the window's count when each key began. The post gets that count less the last base.
	bases []uint64
}

func newSender(p *publisher, key ledger.PublisherID) *sender {
	return &sender{publisher: p, key: key, open: openUpdates{first: 1, bases: []uint64{0}}}
}

// find is the ID of the open update with that counter and those bytes, or 0.
func (o *openUpdates) find(counter uint64, body func() ([]byte, bool)) uint64 {
	for _, base := range slices.Backward(o.bases) {
		if i := base + counter - o.first; i < uint64(len(o.ids)) {
			if found, ok := body(); ok && record.Hash(found) == o.hashes[i] {
				return o.ids[i]
			}
		}
	}
	return 0
}

func (o *openUpdates) dropFirst() {
	o.bodies[0], o.bodies = nil, o.bodies[1:]
	o.first, o.ids, o.hashes = o.first+1, o.ids[1:], o.hashes[1:]
}

// ReuseKey has the publisher go on under one fixed key, counting from 1, as an operator does who runs the same
// command on other input. With atNextPost it first waits for a promotion. It takes a new key if told to.
func (s *Sim) ReuseKey(atNextPost bool) {
	s.publisher.usual.reuseDue, s.publisher.usual.awaitsMove = true, atNextPost
}

// wantsMore is false while the post has no room. It changes the key if that is due.
func (s *sender) wantsMore() bool {
	if s.reuseDue && !s.awaitsMove && s.window.Len() == 0 {
		s.reuseDue = false
		s.fail(false, record.Unknown)
		s.rekey(reusedKey)
	}
	return !s.reuseDue && s.window.HasRoom() && (s.pipeline == nil || !s.pipeline.Holding())
}

func (s *sender) rekey(key ledger.PublisherID) {
	s.key, s.open.bases = key, append(s.open.bases, s.window.Settled)
}

func (s *sender) add(id uint64, body []byte, hash uint64, size int) {
	s.window.AddAs(body, size)
	s.open.ids, s.open.hashes = append(s.open.ids, id), append(s.open.hashes, hash)
	s.open.bodies = append(s.open.bodies, body)
}

func (s *sender) hasUnsent() bool { return s.window.Open() < s.window.Len() }

func (s *sender) send() {
	p, h := s.publisher, s.publisher.post
	if !s.hasUnsent() || h.now < s.pausedTo {
		return
	}
	if s.pipeline == nil {
		p.intake.Post = h.node.Ledger()
		s.pipeline = p.intake.Open(h.clock(), s.key, s.window.Settled-s.open.bases[len(s.open.bases)-1], s.answered)
		s.pipeline.Labelled = p.labelled
		s.pipeline.Urgent, s.pipeline.New = s.key == urgentKey, s.key != reusedKey && s.window.Untried()
	}
	s.pipeline.Send(h.clock(), s.window.Send(h.now))
}

func (s *sender) answered(outcome ledger.Outcome) {
	p, o := s.publisher, &s.open
	if outcome.Verdict == ledger.Accepted {
		attempt := s.window.Accept()
		s.record(attempt, record.Answer{
			Verdict: record.Acknowledged, Term: record.Term(outcome.Cursor.Term), Seq: outcome.Cursor.Seq, Taken: attempt.Sent + outcome.Waited,
		})
		s.noteAccepted(attempt.Counter-o.bases[len(o.bases)-1], o.bodies[0])
		o.dropFirst()
		epoch := p.post.node.Ledger().Epoch()
		p.lastAccepted, p.acceptedIn[epoch] = outcome.Cursor, max(p.acceptedIn[epoch], outcome.Cursor.Seq)
		return
	}
	neverTaken := outcome.Verdict == ledger.Refused || s.window.Untried()
	if outcome.Verdict == ledger.Unknown && !outcome.Untaken {
		s.window.Tried()
	}
	s.fail(outcome.Verdict == ledger.Unknown, record.Unknown)
	if outcome.Unreadable > 0 {
		s.passOver(outcome.Unreadable)
	}
	if s.key == reusedKey && neverTaken && outcome.RetryAfter == 0 && p.post.node.Ledger().Leads() {
		s.rekey(ledger.PublisherID{3, byte(len(o.bases))})
	}
	if s.pausedTo, p.lastReason = p.post.now+outcome.RetryAfter, outcome.Reason; outcome.RetryAfter == 0 {
		s.pausedTo += rerunPause
	}
}

// passOver goes on past updates that were published into what is now a hole, as `tidecast publish` does. They stay on record as unknown.
func (s *sender) passOver(count uint64) {
	s.window.Send(0)
	for range min(count, uint64(s.window.Len())) {
		skipped := fmt.Sprint(s.open.ids[0])
		if s.key == reusedKey {
			skipped = "" // its counter may have been used for other input
		}
		s.publisher.post.record(record.ToldToSkip, skipped)
		if s.key != reusedKey && s.window.Untried() {
			s.publisher.post.fail(fmt.Errorf("it has its publisher skip update %d, which no post can have taken", s.open.ids[0]))
		}
		s.window.Accept()
		s.open.dropFirst()
	}
	s.window.Fail(false)
}

// fail ends the pipeline, and records its open updates as refused, or as doubt if they may have been taken.
func (s *sender) fail(inDoubt bool, doubt record.Verdict) {
	if s.pipeline != nil {
		s.pipeline.Close()
	}
	s.pipeline = nil
	for attempt, inDoubt := range s.window.Fail(inDoubt) {
		answer := record.Answer{Verdict: doubt}
		if !inDoubt {
			answer.Verdict = record.Refused
			s.publisher.refused++
		}
		s.record(attempt, answer)
	}
}

func (s *sender) record(attempt publish.Attempt, answer record.Answer) {
	h := s.publisher.post
	answer.Update, answer.Post, answer.Sent, answer.At = s.open.ids[attempt.Counter-s.open.first], h.number, attempt.Sent, h.now
	h.sim.recorder.Answer(answer)
}
