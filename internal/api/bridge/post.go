package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

const (
	surveyGap = 500 * time.Millisecond
	// surveyTime keeps a node that is gone from delaying the turn to another.
	surveyTime = 2 * time.Second
)

// survey is what a bridge's nodes say of themselves.
type survey struct {
	site string // empty if none answered
	// post is the node that is the post, if one is, and status is its own.
	post   *client.Client
	status tidecast.Status
	// reader is the post or else any node that answered, and delivered its count of updates.
	reader    *client.Client
	delivered uint64
	// elsewhere says that all answered, and none is the post.
	elsewhere bool
}

// survey fails if the first node refuses the bridge, or the nodes are of different sites.
func (b *Bridge) survey(ctx context.Context) (s survey, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, surveyTime, errors.New("it is silent"))
	defer cancel()
	nodes := slices.Concat([]*client.Client{b.Node}, b.Spares)
	statuses, errs := make([]tidecast.Status, len(nodes)), make([]error, len(nodes))
	var askers sync.WaitGroup
	for i, node := range nodes {
		askers.Go(func() { statuses[i], errs[i] = node.Status(ctx) })
	}
	askers.Wait()
	for i, status := range statuses {
		switch {
		case errors.Is(errs[i], client.ErrUnreachable):
			continue
		case errs[i] != nil && i == 0:
			return s, errs[i]
		case errs[i] != nil:
			b.say("--spare: %v", errs[i])
			continue
		case s.site != "" && s.site != status.Site:
			return s, errors.New("--node and --spare name nodes of different sites")
		}
		if s.site = status.Site; status.Role == "post" && (s.post == nil || outranks(status, s.status)) {
			s.post, s.status = nodes[i], status
		}
		if s.post == nil || s.post == nodes[i] {
			s.reader, s.delivered = nodes[i], status.Delivered
		}
	}
	if s.elsewhere = s.post == nil && cmp.Or(errs...) == nil; s.site == "" && !errors.Is(context.Cause(ctx), context.Canceled) {
		b.say("%v; retrying", errs[0])
	}
	return s, nil
}

// outranks decides between two nodes that each take themselves for the post, as after a promotion that one has not heard of.
func outranks(a, b tidecast.Status) bool {
	if a.Term != b.Term {
		return a.Term > b.Term
	}
	return a.Accepting && !b.Accepting
}

// surveyUntil repeats a survey until it is as wanted.
func (b *Bridge) surveyUntil(ctx context.Context, wanted func(survey) bool) (survey, error) {
	for {
		s, err := b.survey(ctx)
		if err != nil || wanted(s) {
			return s, err
		}
		if !pause(ctx, surveyGap) {
			return s, ctx.Err()
		}
	}
}

// publish sends the outbox's messages to whichever node is the post, while allowed says so. It returns when ctx ends or that fails.
func (o *outbox) publish(ctx context.Context, allowed func(survey) (bool, error)) error {
	var post *client.Client
	var stop func()
	halt := func() {
		if stop != nil {
			stop()
			stop = nil
		}
	}
	defer halt()
	var refusal error
	_, err := o.surveyUntil(ctx, func(s survey) bool {
		if refusal = o.learn(s); refusal != nil {
			return true
		}
		var may bool
		if may, refusal = allowed(s); !may || refusal != nil {
			halt()
			return refusal != nil
		}
		if s.post != nil && s.post != post && post != nil {
			halt()
			o.Notice(fmt.Sprintf("%s is now the post, and this bridge has turned to it", s.status.Name))
		}
		if s.post != nil && stop == nil {
			o.mu.Lock()
			o.postName = s.status.Name
			o.mu.Unlock()
			post, stop = s.post, inBackground(ctx, func(ctx context.Context) { o.sendLanes(ctx, s.post) })
		}
		return false
	})
	return cmp.Or(refusal, err)
}

// learn notes the site and the latest post.
func (o *outbox) learn(s survey) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.facts
	if o.facts.Site = cmp.Or(o.facts.Site, s.site); s.site != "" && s.site != o.facts.Site {
		return errors.New("the node now belongs to another site; start the bridge again")
	}
	if s.reader != nil {
		o.delivered = s.delivered
	}
	if o.facts.merge(spoolFacts{Term: s.status.Term, Post: s.status.Name}); o.facts != before {
		wake(o.work)
	}
	return nil
}

// inBackground runs work until stop is called, which waits for it.
func inBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	return func() { cancel(); worker.Wait() }
}
