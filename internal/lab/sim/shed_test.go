package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/protocol/store"
)

func TestAnUpdateThatIsGoneWithNoFaultOfItsOwnIsNotExcused(t *testing.T) {
	t.Parallel()
	options := Options{StandIn: true, Scrutiny: true, Workers: 1}
	options.Storage.SegmentPackets = 128
	run := start(t, triangle+"duration: 4s, load: [{pps: 100}]", options)
	runUntil(t, run, 5)
	expect := func(what, want string) {
		t.Helper()
		run.hosts[1].survey()
		got := ""
		for _, row := range run.recorder.Take().Copies {
			got += fmt.Sprintf("%s %d-%d; ", row.Fate, row.First, row.Last)
		}
		if got != want {
			t.Errorf("%s:\n got %s\nwant %s", what, got, want)
		}
	}
	expect("a sound disk", "held 1-400; ")
	if err := store.Flip(run.Disk(1), 10); err != nil {
		t.Fatal(err)
	}
	expect("update 11 has left the disk with no fault", "broken 1-10; broken 12-64; held 65-400; ")
	if err := run.Rot(1, 150); err != nil {
		t.Fatal(err)
	}
	const damaged = "broken 1-10; broken 12-64; held 65-128; broken 129-150; destroyed 129-193; broken 152-192; held 193-400; "
	expect("damage excuses only its own block", damaged)

	run.hosts[1].disk.shed.add(run.Cursor(1).Term, store.Span{From: 501, To: 601})
	run.taken.Add(store.Span{From: 551, To: 601})
	expect("it shed what a fault then took, and no node warned", damaged+"shed 501-550; ")
	run.warned = true
	expect("a node warned", damaged+"shed 501-600; ")
}
