package sim

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	expect("update 11 has left the disk with no fault", "held 1-10; held 12-400; ")
	if err := run.Rot(1, 150); err != nil {
		t.Fatal(err)
	}
	const damaged = "held 1-10; held 12-150; destroyed 129-193; held 152-400; "
	expect("what damage leaves of a block is still held", damaged)

	run.hosts[1].disk.shed.add(run.Cursor(1).Term, store.Span{From: 501, To: 601})
	run.taken.Add(store.Span{From: 551, To: 601})
	expect("it shed what a fault then took, and no node warned", damaged+"shed 501-550; ")
	run.warned = true
	expect("a node warned", damaged+"shed 501-600; ")
}

func TestAShedFromMemoryCountsOnlyForWhatWasDeliveredAndIsOnAnotherDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lacking     []int
		undelivered bool
		want        store.Spans
	}{
		"another disk has it":    {lacking: []int{1, 2}, want: store.Spans{{From: 1, To: 130}}},
		"it is the last copy":    {lacking: []int{0, 1, 2}},
		"it was never delivered": {lacking: []int{1}, undelivered: true},
	} {
		options := Options{StandIn: true, Scrutiny: true, Workers: 1}
		options.Storage.SegmentPackets = 128
		run := start(t, triangle+"duration: 4s, load: [{pps: 100}]", options)
		h := run.hosts[1]
		h.reader.frozen = c.undelivered
		runUntil(t, run, 4)
		files, _ := h.disk.files.List()
		oldest := files[slices.IndexFunc(files, func(file string) bool {
			_, first, isSegment := segmentOf(file)
			return isSegment && first == 0
		})]
		for _, node := range c.lacking {
			files := run.hosts[node].disk.files
			if err := errors.Join(files.Remove(oldest), files.SyncDir()); err != nil {
				t.Fatal(err)
			}
		}
		err := watchedDisk{h.disk.files, h}.Remove(oldest)
		if got := h.disk.shed[run.Cursor(0).Term]; !errors.Is(err, fs.ErrNotExist) || !slices.Equal(got, c.want) {
			t.Errorf("%s: it counts as having shed %v, not %v: %v", name, got, c.want, err)
		}
	}
}

func TestAPostAnswersForEveryPacketThatItOfferedInALostTerm(t *testing.T) {
	t.Parallel()
	options := Options{StandIn: true, Scrutiny: true, Workers: 1}
	options.Storage.SegmentPackets = 128
	run := start(t, ring+`duration: 16s, load: [{pps: 20}],
events: [{at: 3s, do: partition, nodes: [0]}, {at: 5s, do: promote, spare: 2}, {at: 14s, do: heal}]`, options)
	runUntil(t, run, 13)
	h := run.hosts[0]
	last := h.node.Ledger().Missing(0) - 1
	unheard := h.logIn(h.disk.files.Synced()).Read(last, nil)
	runUntil(t, run, 20)
	if unheard == nil || h.node.Ledger().InHistory(last, unheard) {
		t.Fatalf("packet %d was not stranded", last)
	}
	if h.neverOffered(last, unheard) {
		t.Error("a packet that was on offer may be deleted, since nobody took it")
	}
	if h.disk.offered.end = last; !h.neverOffered(last, unheard) {
		t.Error("a packet that was still syncing may not be deleted")
	}
	if h.lives++; h.neverOffered(last, unheard) {
		t.Error("a packet may be deleted after a restart, which could have offered it")
	}
}
