package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// Slow syncs and long updates let a tablet sync the start of one before the post has shown where to look.
func TestEvidenceOutlastsDamageThatComesBeforeTheFirstLook(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for ms := 3000; ms < 3300; ms += 20 {
		keepsPromises(t, start(t, fmt.Sprintf(triangle+`seed: %d, duration: 4s, disk: {sync_time: 50ms},
			load: [{at: 3s, pps: 20, bytes: 20000}], events: [{at: %[1]dms, do: corrupt, nodes: [1]}]`, ms), quick), 20)
	}
}

// The hole is made behind the witness's back, as a post that refills an old disk out of order makes one.
func TestEvidenceLooksPastAHoleOfAnyLengthInAPostsLog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, triangle+"duration: 12s, load: [{pps: 200}]", quick)
	runUntil(t, run, 8)
	for n := uint64(128); n < 640; n++ {
		if err := run.Rot(0, n); err != nil {
			t.Fatal(err)
		}
	}
	run.hosts[0].witness.forget()
	keepsPromises(t, run, 2400)
}
