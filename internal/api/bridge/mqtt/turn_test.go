package mqtt

import (
	"testing"
	"testing/synctest"
	"time"
)

// A post that is cut off still says that it accepts, for a while after a spare has taken over.
func TestWithNoRecordASessionIsTakenBackOnlyOnceThePostHasBeenConfirmedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutOff, broke := &turn{run: new(run)}, time.Now()
		cutOff.accepting.Store(true)
		cutOff.confirmed.Store(new(broke.Add(-3 * time.Second)))
		time.AfterFunc(time.Minute, func() { cutOff.confirmed.Store(new(time.Now())) })
		if !cutOff.mayTakeBack(t.Context()) || time.Since(broke) < time.Minute {
			t.Errorf("it decided after %v", time.Since(broke))
		}
	})
}

// A spare has taken over, and its bridge has published and acknowledged the first reading. The old post still counts as confirmed.
func TestReadingsThatTheBrokerNoLongerHasAreNotSoughtAtAPostThatMayBeReplaced(t *testing.T) {
	for firstSent, mustWait := range map[int]bool{1: false, 2: true} {
		h, cutOff, connected := newShedWithWitnesses(t).newHand(), &turn{run: new(run)}, time.Now()
		readings := []string{"door", "gate"}
		h.deliver(false, 1, readings...)
		h.connect()
		h.deliver(true, firstSent, readings[firstSent-1:]...)
		h.noteLull(false)
		if cutOff.confirmed.Store(new(connected.Add(3 * time.Second))); cutOff.mayResume(h.deliveries, connected) == mustWait {
			t.Errorf("sent again from packet %d, it waits: %v", firstSent, !mustWait)
		}
		if cutOff.confirmed.Store(new(connected.Add(6 * time.Second))); !cutOff.mayResume(h.deliveries, connected) {
			t.Error("it still waits at a post that has been confirmed afresh")
		}
	}
}
