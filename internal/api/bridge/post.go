package bridge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

const (
	SurveyGap = 500 * time.Millisecond
	// surveyTime keeps a node that is gone from delaying the turn to another.
	surveyTime = 2 * time.Second
)

// Survey is what a bridge's nodes say of themselves.
type Survey struct {
	Site string // empty if none answered
	// Post is the node that is the post, if one is, and status is its own.
	Post   *client.Client
	Status tidecast.Status
	// Reader is the post or else any node that answered, and delivered its count of updates.
	Reader    *client.Client
	Delivered uint64
	// Elsewhere says that all answered, and none is the post.
	Elsewhere bool
}

// Survey fails if the first node refuses the bridge, or the nodes are of different sites.
func (b *Bridge) Survey(ctx context.Context) (s Survey, err error) {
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
			b.Say("--spare: %v", errs[i])
			continue
		case s.Site != "" && s.Site != status.Site:
			return s, errors.New("--node and --spare name nodes of different sites")
		}
		if s.Site = status.Site; status.Role == "post" && (s.Post == nil || outranks(status, s.Status)) {
			s.Post, s.Status = nodes[i], status
		}
		if s.Post == nil || s.Post == nodes[i] {
			s.Reader, s.Delivered = nodes[i], status.Delivered
		}
	}
	if s.Elsewhere = s.Post == nil && cmp.Or(errs...) == nil; s.Site == "" && !errors.Is(context.Cause(ctx), context.Canceled) {
		b.Say("%v; retrying", errs[0])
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
func (b *Bridge) surveyUntil(ctx context.Context, wanted func(Survey) bool) (Survey, error) {
	for {
		s, err := b.Survey(ctx)
		if err != nil || wanted(s) {
			return s, err
		}
		if !Pause(ctx, SurveyGap) {
			return s, ctx.Err()
		}
	}
}
