package ledger

import (
	"strings"
	"testing"
	"time"
)

func TestASpareDoesNotSayThatItHasNoWordFromAPostBesideIt(t *testing.T) {
	u := newUnattended(t, 1, 1)
	for id := range u.nodes {
		if id != 1 {
			u.powerLoss(id)
		}
	}
	u.start(0)
	u.run(30 * time.Second)
	why := u.nodes[1].ledger.WhyNoTakeover(u.now)
	if post := u.nodes[0].identity.Name; !strings.Contains(why, post+" is in reach") || strings.Contains(why, "no word from "+post) {
		t.Errorf("it cannot take over because %q", why)
	}
}
