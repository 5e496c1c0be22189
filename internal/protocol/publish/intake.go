package publish

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger"
)

const (
	// returnTime is how long after its Retry-After a publisher is still expected back.
	returnTime = 3 * time.Second
	// Intake.setbacks has at most so many publishers, and so many updates of theirs. Past that, the oldest stay.
	maxSetbacks, maxSetBackUpdates = 1 << 13, 1 << 22
	// reportLife is how many seconds a publisher's report of its own wait counts. Publishers repeat it each second.
	reportLife = 3
)

// Post is the part of a ledger that publishers use.
type Post interface {
	Offer(now time.Duration, offer ledger.Offer)
	// Waiting counts the offers that wait for admission, and gives the time of the first.
	Waiting() (count int, since time.Duration)
}

// Intake is all the pipelines into one ledger. It belongs to the node's loop.
type Intake struct {
	Post Post
	// OnAccept, if set, hears of each update that is accepted, and of each repeat of it.
	OnAccept func(now time.Duration, publisher ledger.PublisherID, counter uint64, repeat bool)

	paused   []*Pipeline
	setbacks map[ledger.PublisherID]setback
	setBack  int // updates in setbacks
	sweptAt  time.Duration
	// delayed are the pipelines whose offers in the ledger may be older than it knows.
	delayed map[*Pipeline]bool
	reports [reportLife]waitReport // the longest of each recent second
}

// setback is what a publisher was told to offer again.
type setback struct {
	settled uint64
	first   []time.Duration // when each update after that was first sent
	full    bool            // they filled its window
	until   time.Duration
}

// Open starts a pipeline for the updates that follow a publisher's first sent. report hears their
// outcomes in order. The first that is not an acceptance ends the pipeline, and stands for all later ones.
func (in *Intake) Open(now time.Duration, publisher ledger.PublisherID, sent uint64, report func(ledger.Outcome)) *Pipeline {
	p := &Pipeline{intake: in, publisher: publisher, report: report, settled: sent, openedAt: now, streamsUntil: now}
	if s, ok := in.setbacks[publisher]; ok && s.settled == sent && now < s.until {
		p.earlier = s.first
	}
	in.forget(publisher)
	return p
}

func (in *Intake) forget(publisher ledger.PublisherID) {
	in.setBack -= len(in.setbacks[publisher].first)
	delete(in.setbacks, publisher)
}

// trim forgets the publishers that have not come back, and then the youngest while there are too many.
func (in *Intake) trim(now time.Duration) {
	full := func() bool { return len(in.setbacks) > maxSetbacks || in.setBack > maxSetBackUpdates }
	if !full() && now < in.sweptAt+returnTime {
		return
	}
	in.sweptAt = now
	for publisher, s := range in.setbacks {
		if now >= s.until {
			in.forget(publisher)
		}
	}
	if !full() {
		return
	}
	byAge := slices.SortedFunc(maps.Keys(in.setbacks), func(a, b ledger.PublisherID) int {
		return cmp.Or(cmp.Compare(in.setbacks[a].first[0], in.setbacks[b].first[0]), slices.Compare(a[:], b[:]))
	})
	for keep := len(byAge); keep > maxSetbacks*7/8 || full(); keep-- { // with room to spare, so that this is seldom done
		in.forget(byAge[keep-1])
	}
}

func (in *Intake) remember(now time.Duration, p *Pipeline, retryAfter time.Duration) {
	if retryAfter == 0 {
		return
	}
	s := setback{settled: p.settled, full: p.weight >= WindowBytes, until: now + retryAfter + returnTime}
	for _, open := range p.queue {
		s.first = append(s.first, open.first)
	}
	s.first = append(s.first, p.earlier...)
	if in.setbacks == nil {
		in.setbacks = map[ledger.PublisherID]setback{}
	}
	in.forget(p.publisher)
	in.setbacks[p.publisher], in.setBack = s, in.setBack+len(s.first)
	in.trim(now)
}

func (in *Intake) noteDelayed(p *Pipeline) {
	if in.delayed == nil {
		in.delayed = map[*Pipeline]bool{}
	}
	in.delayed[p] = true
}

// Resume feeds the pipelines that are due.
func (in *Intake) Resume(now time.Duration) {
	due := func(p *Pipeline) bool { return p.resumeAt <= now }
	for i := slices.IndexFunc(in.paused, due); i >= 0; i = slices.IndexFunc(in.paused, due) {
		p := in.paused[i]
		in.paused = slices.Delete(in.paused, i, i+1)
		p.feed(now)
	}
}

// Deadline is when Resume is next due, or control.Never.
func (in *Intake) Deadline() time.Duration {
	next := control.Never
	for _, p := range in.paused {
		next = min(next, p.resumeAt)
	}
	return next
}

type waitReport struct{ second, waited time.Duration }

// ReportWait takes a publisher's word that it holds an update which has waited that long.
func (in *Intake) ReportWait(now, waited time.Duration) {
	second := now / time.Second
	if r := &in.reports[second%reportLife]; r.second != second || waited > r.waited {
		*r = waitReport{second, waited}
	}
}

// Backlog is what publishers have sent and the post has not taken in.
type Backlog struct {
	Updates int
	// Oldest is the longest that one has waited, from its first sending or as its publisher reports.
	Oldest time.Duration
	// More says that a publisher's window is full, so that more may wait unseen behind it.
	More bool
}

func (b *Backlog) add(updates int, waited time.Duration, more bool) {
	if updates > 0 {
		*b = Backlog{b.Updates + updates, max(b.Oldest, waited), b.More || more}
	}
}

// Backlog counts what waits in the ledger, in pipelines, and at publishers that were told to come back.
func (in *Intake) Backlog(now time.Duration) (b Backlog) {
	count, since := in.Post.Waiting()
	b.add(count, now-since, false)
	for p := range in.delayed {
		if first, waits := p.firstSentOfThoseOfferedSince(since); waits && count > 0 {
			b.Oldest = max(b.Oldest, now-first)
		} else {
			delete(in.delayed, p)
		}
	}
	for _, p := range in.paused {
		if !p.halted {
			// Answers on their way to the publisher leave a full window a little short here.
			b.add(len(p.queue)-p.offered, now-p.queue[p.offered].first, p.weight >= WindowBytes*7/8)
		}
	}
	for _, s := range in.setbacks {
		if now < s.until {
			b.add(len(s.first), now-s.first[0], s.full)
		}
	}
	for _, r := range in.reports {
		if now/time.Second-r.second < reportLife {
			b.Oldest = max(b.Oldest, r.waited)
		}
	}
	return b
}
