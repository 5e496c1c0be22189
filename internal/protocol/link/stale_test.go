package link

import (
	"testing"
	"time"
)

func TestASharedLinkDoesNotClaimARateThatItHasLost(t *testing.T) {
	r := newRig(t, radios()["near"], 200, 1)
	a := r.stations[0]
	a.load = flatOut
	r.run(5 * time.Second)
	r.tune(40, 0)
	r.run(10 * time.Second)
	a.load = 19
	r.watch = func() { a.sent.PeerOnFullChannel(a.time()) }
	if r.run(time.Minute); a.sent.Goodput() > 2*40 {
		t.Errorf("a link of 40 claims %.0f", a.sent.Goodput())
	}
}
