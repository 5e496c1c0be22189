package udp

import (
	"slices"
	"strings"
	"testing"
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
