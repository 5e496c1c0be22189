package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

// Publish sends the outbox's messages to whichever node is the post, while allowed says so. It returns when ctx ends or a node refuses.
func (o *Outbox) Publish(ctx context.Context, allowed func(Survey) bool) error {
	var post *client.Client
	var stop func()
	halt := func() {
		if stop != nil {
			stop()
			stop = nil
		}
	}
	defer halt()
	defer o.startAsking(ctx)()
	var refusal error
	_, err := o.SurveyUntil(ctx, func(s Survey) bool {
		if refusal = o.Learn(s); refusal != nil {
			return true
		}
		o.preferPost(s)
		isAllowed := allowed(s)
		if o.noteObstacle(s, isAllowed); !isAllowed {
			halt()
			return false
		}
		if s.Post != nil && s.Post != post && post != nil {
			halt()
			o.Notice(fmt.Sprintf("%s is now the post, and this bridge has turned to it", s.Status.Name))
		}
		if s.Post != nil && stop == nil {
			o.mu.Lock()
			o.postName = s.Status.Name
			o.mu.Unlock()
			post, stop = s.Post, InBackground(ctx, func(ctx context.Context) { o.sendLanes(ctx, s.Post) })
		}
		return false
	})
	return cmp.Or(refusal, err)
}

const noAnswer = "no node answers the bridge"

func (o *Outbox) noteObstacle(s Survey, isAllowed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch o.obstacle = ""; {
	case s.Reader == nil:
		o.obstacle = noAnswer
	case s.Post == nil:
		o.obstacle = "no node that answers the bridge is the post"
	case !s.Status.Accepting:
		o.obstacle = "the post is not accepting"
	case !isAllowed:
		o.obstacle = "the bridge is holding back what another may have published"
	}
}

// ErrOtherSite ends a bridge that has taken messages for one site.
var ErrOtherSite = errors.New("the node now belongs to another site; start the bridge again")

// Learn notes the site and the latest post.
func (o *Outbox) Learn(s Survey) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.facts
	if o.facts.Site = cmp.Or(o.facts.Site, s.Site); s.Site != "" && s.Site != o.facts.Site {
		return ErrOtherSite
	}
	if s.Reader != nil {
		o.delivered = s.Delivered
	}
	if o.facts.merge(spoolFacts{Term: s.Status.Term, Post: s.Status.Name}); o.facts != before {
		sleep.Wake(o.work)
	}
	return nil
}
