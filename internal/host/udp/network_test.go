package udp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

func TestPeersThatNoLookupCouldMendAreRefused(t *testing.T) {
	for want, peers := range map[string][]string{
		"up to 16384 peers":       slices.Repeat([]string{"127.0.0.1"}, maxPeers+1),
		"peer http://post: want":  {"http://post"},
		"peer 10.0.0.0/24: want":  {"10.0.0.0/24"},
		"peer post boat-1: want":  {"post boat-1"},
		"peer post:seventy: want": {"post:seventy"},
	} {
		if _, err := (Network{Listen: "127.0.0.1:0", Peers: peers}).Attach(nil, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestANodeThatIsAnsweredAndGetsNoLinkSaysSo(t *testing.T) {
	d := &driver{Radio: &Radio{sightings: make([]radio.Sighting, 1)}, Socket: new(Socket)}
	if early, late := d.trouble(time.Second), d.trouble(time.Minute); early != nil || len(late) != 1 || !strings.Contains(late[0], "none has taken a link") ||
		strings.Contains(late[0], "answer") || !strings.Contains(late[0], "firewall") {
		t.Errorf("it says %q, and then %q", early, late)
	}
}
