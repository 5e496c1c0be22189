package sim

import (
	"testing"
	"time"
)

func TestAPostThatHasBeenReplacedDoesNotCallItselfCurrent(t *testing.T) {
	t.Parallel()
	// The post is cut off with two tablets that came too late to be on its panel.
	run := start(t, `nodes: 7, spares: [1], links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [1,3,400], [3,4,400], [0,4,400], [0,5,400], [0,6,400]],
		duration: 20s, radio: {max_links: 6}, load: [{pps: 20}],
		events: [{at: 0s, do: pause, nodes: [5, 6]}, {at: 5s, do: resume, nodes: [5, 6]}, {at: 10s, do: partition, nodes: [0, 5, 6]}]`, Options{StandIn: true})
	runUntil(t, run, 11)
	for before := run.Accepted(); run.Accepted() == before; runUntil(t, run, (run.now + 100*time.Millisecond).Seconds()) {
		if run.now > 19*time.Second {
			t.Fatal("the spare has not taken over")
		}
	}
	old := run.hosts[0]
	if _, live := old.node.Stale(old.clock()); live.Known && live.Age < time.Second {
		t.Errorf("at %v its successor has accepted more, and it says that it was current %v ago", run.now, live.Age)
	}
}
