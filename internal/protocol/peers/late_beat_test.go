package peers

import (
	"math"
	"testing"
)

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

// farOut is the chooser at the end of a road, under a stream.
func farOut(t *testing.T) (*mesh, *node) {
	p := &plan{}
	for i := range farHops + 2 {
		p.link(i, i+1, 400)
	}
	m := p.start(t, 1)
	m.runTo(20)
	return m, m.nodes[p.nodes-1]
}

type inTouch struct{ *node }

func (h inTouch) Stream() Stream { return Stream{InTouch: true} }

func TestATabletFarOutKeepsToThePostWhileStampsComeAndBeatsDoNot(t *testing.T) {
	m, last := farOut(t)
	c := last.chooser
	c.config.Host = inTouch{last}
	for now := m.now; now < m.now+2*beatLost; now += tick {
		last.sessions[0].lastHeard = m.now
		if c.Wake(now); !c.island.root.isPost() {
			t.Fatalf("it gave up the post after %v", now-m.now)
		}
	}
}

func TestALagThatHasJustLeaptIsNoSignOfACutFarOut(t *testing.T) {
	_, last := farOut(t)
	c, stale := last.chooser, &peer{beacon: beacon{id: 99, lag: last.chooser.backlog.Lag}}
	for ticks := 1; ticks <= 8; ticks++ {
		c.backlog.sample(Stream{Lag: 3, Pace: 300, HoldingBack: true})
		if hinted := !math.IsInf(c.hintedCut(stale), 1); ticks <= 4 && hinted || ticks == 8 && !hinted {
			t.Errorf("after %d ticks, a cut is hinted: %v", ticks, hinted)
		}
	}
}
