package peers

import "testing"

// Beats cross a deep site slowly while its links are full.
func TestAPeerWhoseBeatIsLateIsNotTakenForOneThatHasReturned(t *testing.T) {
	post := rankOf(0, true)
	c := Chooser{backlog: backlog{demand: 600}}
	c.config.MaxLinks, c.island.root = 4, post
	for i := range 20 {
		c.crowd.peers = append(c.crowd.peers, peer{beacon: beacon{root: post, rootAlive: i%2 == 0, catchingUp: i == 0}})
	}
	if c.lookAround(); c.returners() != 1 {
		t.Errorf("%d peers count as behind, and one is", c.returners())
	}
}
