package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidecast/internal/host/sleep"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// answerTime is how long a node has to say whether it is the post. A frozen one never does.
const answerTime = time.Second

// follow asks every node that can be the post for its status, and turns the publisher to the one that is.
// Each is asked at its own pace, so that a frozen one delays no other's answer.
func (p *publisher) follow(ctx context.Context) {
	posts := p.Scenario.Posts()
	if len(posts) == 1 {
		return
	}
	var askers sync.WaitGroup
	for _, node := range posts {
		askers.Go(func() {
			for p.sleepUntil(ctx, p.now()+record.SampleEvery) {
				p.hear(node, p.claimOf(ctx, node))
			}
		})
	}
	askers.Wait()
}

// claimOf is nil unless the node answers that it is or was the post.
func (p *publisher) claimOf(ctx context.Context, node int) *scenario.Claim {
	l := p.lifeOf(node)
	if l == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	status, err := l.client.Status(ctx)
	fenced := status.State == "fenced"
	if err != nil || status.Role != "post" && !fenced {
		return nil
	}
	return &scenario.Claim{Node: node, Term: status.Term, Accepting: status.Accepting, Fenced: fenced}
}

func (p *publisher) hear(node int, claim *scenario.Claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.claims = slices.DeleteFunc(p.claims, func(c scenario.Claim) bool { return c.Node == node }); claim != nil {
		p.claims = append(p.claims, *claim)
	}
	if p.follower.Hear(p.claims); p.follower.Post != int(p.post.Load()) {
		p.Watcher.Note(p.now(), fmt.Sprintf("%s has taken over", nodeName(p.follower.Post)))
		p.turn()
	}
}

// moveTo is the operator's word.
func (p *publisher) moveTo(node int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.follower.Direct(node)
	p.turn()
}

func (p *publisher) turn() {
	p.post.Store(int64(p.follower.Post))
	sleep.Wake(p.changed)
}
