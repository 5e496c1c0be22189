package peers

import (
	"math"
	"testing"

	"tidecast/internal/base/radio"
)

// crowdHost has the peers below address 10 on its crowded channel.
type crowdHost struct{ Host }

func (crowdHost) Way(peer radio.Addr) Way {
	if peer < 10 {
		return CrowdedWay
	}
	return OtherWay
}

func TestATabletOnAFullChannelBidsOnlyForAnotherWayIn(t *testing.T) {
	for name, c := range map[string]struct {
		stream Stream
		peer   peer
		bids   bool
	}{
		"a current tablet outside":        {Stream{ChannelFull: true, HoldingBack: true}, peer{addr: 20}, true},
		"that tablet is catching up":      {Stream{ChannelFull: true, HoldingBack: true}, peer{addr: 20, beacon: beacon{catchingUp: true}}, false},
		"the load fits":                   {Stream{ChannelFull: true}, peer{addr: 20}, false},
		"one inside, as the signs lapse":  {Stream{HoldingBack: true, Lag: 2}, peer{addr: 2}, false},
		"one outside, as the signs lapse": {Stream{HoldingBack: true, Lag: 2}, peer{addr: 20}, true},
	} {
		c.stream.Intake = 1000
		chooser := Chooser{config: Config{Host: crowdHost{}}, slots: []*slot{{addr: 1, state: joined}}, backlog: backlog{Stream: c.stream, demand: 40}}
		c.peer.root = chooser.island.root + 1 // so that only hints count, and no view is needed
		if cut := chooser.cutTo(0, &c.peer); math.IsInf(cut, 1) == c.bids {
			t.Errorf("%s: it would widen a cut of %v", name, cut)
		}
	}
}

func TestALagThatACrowdHidesMakesNoLinkDear(t *testing.T) {
	chooser := Chooser{config: Config{Host: crowdHost{}}, backlog: backlog{Stream: Stream{Lag: 2}}}
	if inside, outside := chooser.lagSide(&peer{addr: 2}), chooser.lagSide(&peer{addr: 20}); inside != 0 || outside != 1 {
		t.Errorf("a peer that shows no lag is on side %d in the crowd, and %d outside it", inside, outside)
	}
}

func TestGivingUpALinkInACrowdLosesNoRate(t *testing.T) {
	chooser, outside := Chooser{config: Config{Host: crowdHost{}}}, &peer{addr: 20, rate: 80}
	for addr, want := range map[radio.Addr]float64{2: 0, 21: 1920} {
		if got := chooser.rateLost(&slot{addr: addr, state: joined, rate: 2000}, outside); got != want {
			t.Errorf("the link to %d loses %v, want %v", addr, got, want)
		}
	}
}
