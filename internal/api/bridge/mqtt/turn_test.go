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
