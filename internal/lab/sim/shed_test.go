package sim

import (
	"errors"
	"testing"

	"tidecast/internal/protocol/store"
)

func TestAnUpdateThatIsGoneWithNoFaultOfItsOwnIsNotExcused(t *testing.T) {
	t.Parallel()
	options := Options{StandIn: true}
	options.Storage.SegmentPackets = 128
	run := start(t, triangle+"duration: 5s, load: [{pps: 100}]", options)
	runUntil(t, run, 4)
	run.warned = true
	everyone, tablets := []int{0, 1, 2}, []int{1, 2}
	erase := func(n uint64, nodes ...int) {
		for _, node := range nodes {
			if err := store.Flip(run.Disk(node), n); err != nil {
				t.Fatal(err)
			}
		}
	}
	if erase(10, tablets...); run.LostAfterWarning(everyone, 11) || !run.LostAfterWarning(tablets, 11) {
		t.Error("an update that only the post has must count as lost just where the post is out of reach")
	}
	if erase(10, 0); run.LostAfterWarning(everyone, 11) {
		t.Error("an update left every disk with no fault, and that was excused")
	}
	if err := run.Rot(0, 150); err != nil || run.LostAfterWarning(everyone, 151) {
		t.Errorf("damage to one of three copies must excuse nothing: %v", err)
	}
	if err := errors.Join(run.Rot(1, 150), run.Rot(2, 150)); err != nil || !run.LostAfterWarning(everyone, 151) || run.LostAfterWarning(everyone, 11) {
		t.Errorf("damage must excuse only its own block: %v", err)
	}
	erase(70, 0, 2)
	run.hosts[1].damage(run.hosts[1].disk.replace)
	if !run.LostAfterWarning(everyone, 71) || run.LostAfterWarning(everyone, 11) || run.LostAfterWarning(everyone, 200) {
		t.Error("a lost disk must excuse only what it held alone")
	}
	if run.warned = false; run.LostAfterWarning(everyone, 71) {
		t.Error("a loss with no warning was excused")
	}
}
