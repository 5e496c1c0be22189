package sim

import (
	"testing"

	"tidecast/internal/protocol/store"
)

func TestAPacketThatIsGoneWithNoFaultIsNotExcused(t *testing.T) {
	t.Parallel()
	run := start(t, triangle+"duration: 5s, load: [{pps: 100}]", Options{StandIn: true})
	runUntil(t, run, 4)
	run.warned = true
	everyone, tablets := []int{0, 1, 2}, []int{1, 2}
	erase := func(nodes ...int) {
		for _, node := range nodes {
			if err := store.Flip(run.Disk(node), 10); err != nil {
				t.Fatal(err)
			}
		}
	}
	if erase(tablets...); run.LostAfterWarning(everyone) || !run.LostAfterWarning(tablets) {
		t.Error("a packet that only the post has must count as lost just where the post is out of reach")
	}
	if erase(0); run.LostAfterWarning(everyone) {
		t.Error("a packet left every disk with no fault, and that was excused")
	}
	if err := run.Rot(0, 20); err != nil || !run.LostAfterWarning(everyone) {
		t.Errorf("it was not excused after damage to a disk: %v", err)
	}
}
