package uplink

import (
	"slices"
	"testing"

	"tidecast/internal/base/packet"
)

func TestTheArchiveKeepsToItsShareOfAQuota(t *testing.T) {
	r := newRig(t, 1)
	r.config.Quota = 40_000_000
	r.Uplink = New(0, r.config)
	if r.acceptAll(t, slices.Repeat([]Report{{Body: make([]byte, packet.MaxUpdate)}}, 6)); r.custody.archive.bytes > 2_000_000 {
		t.Errorf("it takes %d bytes", r.custody.archive.bytes)
	}
}
