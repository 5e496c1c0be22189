package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/host/sleep"
	"tidecast/internal/protocol/publish"
)

// MaxWindow is the most updates that a stream has unanswered. It has no more than about 16 MiB of them.
const MaxWindow = publish.MaxWindow

// Stream is an ordered series of updates to publish.
type Stream struct {
	Publisher Publisher
	// Bodies yields the updates, which must not change afterwards. Close it after the last.
	Bodies <-chan []byte
	// Label, if set, gives each update its label, once. An error ends the stream there, as an update over a limit does.
	Label func(body []byte) (Label, error)
	// Heard, if set, is asked at each retry for the Label.Heard of any update that has a Trailer and was labelled before that was known.
	Heard func(counter uint64) Cursor
	// Window is the most updates taken from Bodies and not yet accepted. The default is MaxWindow.
	Window int
	// Patience is how long to go on retrying with nothing accepted. Zero is for ever, and less is not at all.
	// It does not cut an attempt short; a context's deadline does.
	Patience time.Duration
	// Waited, if set, says how long the oldest update that is not yet accepted has waited since its source
	// got it, or 0 if there is none. It is for a source with a queue of its own, which the stream cannot
	// see. It is called about once a second, and the post shows the answer as Status.PostWait.
	Waited func() time.Duration
	// Report, if set, hears how every attempt ended. Acceptances come in order, once each.
	Report func(Attempt)
	// PassOver, if set, has the stream go on past Outcome.Unreadable updates, and hears of each. Otherwise
	// it waits for them to be mended.
	PassOver func(counter uint64)
	// Rename, if set, hears of a refusal that has an Outcome.Last. Unless it returns "", this update and the rest
	// go on as the series of that name, from its start.
	Rename func(counter uint64, body []byte, last uint64) string
	// Flush, if set, is called after each run of reports.
	Flush func()
	// Slack, if set, hears from Node.PublishStream for how long from now the source can let updates gather, and have them
	// published no later. One that does so spares the post a wake-up for each.
	Slack func(time.Duration)
}

// Attempt is how one sending of one update ended.
type Attempt struct {
	Outcome
	Counter uint64    // the update's place in its publisher's series, from 1
	Sent    time.Time // the post took an accepted update in at about Sent plus Waited
}

// Pipeline is one connection to a post, over which a Stream runs.
type Pipeline interface {
	// Send offers the next updates without blocking. It does not keep the outer slice.
	Send(bodies [][]byte)
	// Ready yields when Take may have something.
	Ready() <-chan struct{}
	// Take returns the new outcomes in order, reusing spent. The first that is not Accepted
	// ends the pipeline, and stands for every later update.
	Take(spent []Outcome) []Outcome
	Close()
}

// WaitReporter is a Pipeline that can do as Node.ReportWait does. It must not block.
type WaitReporter interface{ ReportWait(waited time.Duration) }

// waitReportGap is how often a stream tells the post of its wait, and the least wait that it tells of.
const waitReportGap = time.Second

// Run publishes the stream over pipelines from open, and offers again in order whatever is refused
// or unanswered. It returns nil once Bodies is closed and all are accepted, the cause of ctx's end, or a
// *PublishError when a retry cannot help or Patience has run out. Callbacks run on the caller's goroutine.
func (s Stream) Run(ctx context.Context, open func(Publisher) Pipeline) error {
	if s.Publisher.Name == "" {
		s.Publisher.Name, s.Publisher.New = rand.Text(), true
	}
	s.Publisher.Labelled = s.Publisher.Labelled || s.Label != nil
	r := streamRun{Stream: s, window: publish.Window{Limit: s.Window, Settled: s.Publisher.Sent}, start: time.Now()}
	r.reportDue = time.NewTicker(waitReportGap)
	defer r.reportDue.Stop()
	for {
		setback, done := r.round(ctx, open)
		switch {
		case done && r.overLimit != nil:
			r.report(*r.overLimit, publish.Attempt{Counter: r.window.Settled + 1, Sent: time.Since(r.start)})
			r.flush()
			return &PublishError{*r.overLimit}
		case done:
			return nil
		case r.window.Len() == 0 && ctx.Err() == nil && setback.RetryAfter > 0:
			continue // an idle connection broke; the next update opens another
		}
		setback = r.reportAll(setback)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if r.passOver(setback.Unreadable) || r.rename(setback.Last) {
			continue
		}
		wait := setback.RetryAfter
		if s.Patience != 0 {
			wait = min(wait, s.Patience-time.Since(r.stuckSince))
		}
		if wait <= 0 {
			return &PublishError{setback}
		}
		if !sleep.For(ctx, wait) {
			return context.Cause(ctx)
		}
		if r.Heard != nil && r.Publisher.Labelled {
			r.window.Rewrite(r.withHeard)
		}
	}
}

// streamRun moves updates from a Stream through its window to a pipeline.
type streamRun struct {
	Stream
	window     publish.Window
	start      time.Time
	stuckSince time.Time
	takenAt    []time.Time // when each update of the window came from Bodies
	reportDue  *time.Ticker
	overLimit  *Outcome // ends the stream, once all before it are accepted
}

// round uses one pipeline until it fails or the stream is done.
func (r *streamRun) round(ctx context.Context, open func(Publisher) Pipeline) (setback Outcome, done bool) {
	var p Pipeline
	var ready <-chan struct{}
	var outcomes []Outcome
	for r.Bodies != nil || r.window.Len() > 0 {
		if fresh := r.window.Send(time.Since(r.start)); len(fresh) > 0 {
			if p == nil {
				from := r.Publisher
				from.Sent, from.New = r.window.Settled, from.New && r.window.Untried()
				p = open(from)
				defer p.Close()
				ready = p.Ready()
			}
			p.Send(fresh)
		}
		select {
		case <-ctx.Done():
			return unanswered(context.Cause(ctx)), false
		case body, more := <-r.source():
			for r.take(body, more); len(r.source()) > 0; r.take(body, more) {
				body, more = <-r.Bodies
			}
		case <-r.reportDue.C:
			r.reportWait(p)
		case <-ready:
			outcomes = p.Take(outcomes)
			if setback, failed := r.settle(outcomes); failed {
				return setback, r.Bodies == nil && r.window.Len() == 0
			}
		}
	}
	return Outcome{}, true
}

// reportWait covers what the post cannot see: the source's queue, and time in which the post was down.
func (r *streamRun) reportWait(p Pipeline) {
	var waited time.Duration
	if len(r.takenAt) > 0 {
		waited = time.Since(r.takenAt[0])
	}
	if r.Waited != nil {
		waited = max(waited, r.Waited())
	}
	if reporter, ok := p.(WaitReporter); ok && waited >= waitReportGap {
		reporter.ReportWait(waited)
	}
}

// source is Bodies while the window has room, or else nil.
func (r *streamRun) source() <-chan []byte {
	if !r.window.HasRoom() {
		return nil
	}
	return r.Bodies
}

func (r *streamRun) take(body []byte, more bool) {
	var err error
	if more && r.Label != nil {
		body, err = withLabel(body, r.Label)
	}
	switch err = cmp.Or(err, checkOffered(body, r.Publisher.Labelled)); {
	case !more:
		r.Bodies = nil
	case err != nil:
		r.Bodies, r.overLimit = nil, new(refusal(err))
	default:
		if r.takenAt = append(r.takenAt, time.Now()); r.window.Len() == 0 {
			r.stuckSince = r.takenAt[0]
		}
		r.window.Add(body)
	}
}

func (r *streamRun) withHeard(counter uint64, labelled []byte) []byte {
	packed, body, _ := packet.CutPrefix(labelled) // take has checked it
	label := labelOf(packed)
	if label.Trailer == 0 || !label.Heard.Term.IsZero() {
		return labelled
	}
	if label.Heard = r.Heard(counter); label.Heard.Term.IsZero() {
		return labelled
	}
	fresh, err := label.packed().Prefix(body)
	if err != nil {
		return labelled
	}
	return fresh
}

// settle reports the acceptances, up to the first outcome that is not one.
func (r *streamRun) settle(outcomes []Outcome) (setback Outcome, failed bool) {
	defer r.flush()
	now := time.Now()
	for _, o := range outcomes {
		if o.Verdict != Accepted || r.window.Open() == 0 {
			return o, true
		}
		r.report(o, r.window.Accept())
		r.Publisher.New = r.Publisher.New || !o.Repeat // it has got beyond any earlier run
		r.stuckSince, r.takenAt = now, r.takenAt[1:]
	}
	return Outcome{}, false
}

// passOver gives up so many of the first updates, if it may, and reports whether there were any.
func (r *streamRun) passOver(count uint64) bool {
	if count = min(count, uint64(r.window.Len())); r.PassOver == nil || count == 0 {
		return false
	}
	defer r.flush()
	r.window.Send(0)
	for range count {
		r.PassOver(r.window.Accept().Counter)
	}
	r.window.Fail(false)
	r.stuckSince, r.takenAt = time.Now(), r.takenAt[count:]
	return true
}

// reportAll gives a setback to every unanswered update, and returns it as the first one got it.
func (r *streamRun) reportAll(setback Outcome) Outcome {
	defer r.flush()
	if setback.Verdict == Unknown && !setback.Untaken {
		r.window.Tried()
	}
	doubt := setback
	doubt.Verdict, doubt.Untaken = Unknown, setback.Untaken || setback.Verdict == Refused
	for attempt, inDoubt := range r.window.Fail(setback.Verdict == Unknown) {
		if inDoubt {
			r.report(doubt, attempt)
		} else {
			r.report(setback, attempt)
		}
	}
	if r.window.InDoubt() {
		return doubt
	}
	return setback
}

func (r *streamRun) report(o Outcome, attempt publish.Attempt) {
	if r.Report != nil {
		r.Report(Attempt{o, attempt.Counter, r.start.Add(attempt.Sent)})
	}
}

func (r *streamRun) flush() {
	if r.Flush != nil {
		r.Flush()
	}
}

func (r *streamRun) rename(last uint64) bool {
	if r.Rename == nil || last == 0 {
		return false
	}
	body := r.window.First()
	if r.Publisher.Labelled {
		_, body, _ = packet.CutPrefix(body) // take has checked it
	}
	name := r.Rename(r.window.Settled+1, body, last)
	if name != "" {
		r.Publisher.Name, r.Publisher.New, r.window.Settled = name, false, 0
	}
	return name != ""
}
