package sim

import (
	"testing"
	"time"
)

// promoteUnannounced changes the post with no event that the publisher or the checker could go by.
func promoteUnannounced(t *testing.T, at time.Duration, node int) Action {
	return Action{At: at, Do: func(s *Sim) {
		if spare, now := s.Node(node); spare.Ledger().Promote(now) != nil {
			t.Errorf("node %d is no spare", node)
		}
	}}
}

func TestThePublisherAndTheCheckerFollowAPostThatNoEventAnnounces(t *testing.T) {
	t.Parallel()
	options := quick
	options.Actions = []Action{promoteUnannounced(t, 6*time.Second, 1), promoteUnannounced(t, 20*time.Second, 0)}
	run := start(t, ring+`duration: 25s, spares: [1], load: [{pps: 20}], events: [
		{at: 5s, do: power_loss, nodes: [0]}, {at: 16s, do: restart, nodes: [0]}]`, options)
	result, err := run.Judge(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	posts := result.Posts
	if !result.OK() || result.Accepted != 500 || posts.Changes != 2 || posts.Handovers[0].To != 1 || posts.Handovers[1].To != 0 {
		t.Fatalf("%+v\n%s", posts, result.Summary())
	}
	if len(posts.Losses) != 1 || *posts.LossToAcceptanceS < 1 || *posts.LossToAcceptanceS > 11 {
		t.Errorf("the losses are %+v", posts.Losses)
	}
}
