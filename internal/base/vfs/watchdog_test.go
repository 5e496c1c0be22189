package vfs

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// gatedFile answers a read for each value on its channel.
type gatedFile struct {
	File
	gate chan bool
}

func (f gatedFile) ReadAt(into []byte, _ int64) (int, error) {
	<-f.gate
	return copy(into, "x"), nil
}

func TestADiskThatHangsHoldsUpOneReadAndAFrozenOneIsStillRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watchdog
		gate := make(chan bool, 1)
		w.Watch()
		expect := func(want error, after time.Duration) {
			t.Helper()
			began, got := time.Now(), make([]byte, 1)
			if _, err := (&watchedFile{File: gatedFile{gate: gate}, watchdog: &w}).ReadAt(got, 0); !errors.Is(err, want) || time.Since(began) != after || err == nil && got[0] != 'x' {
				t.Errorf("after %v it gives %q, %v", time.Since(began), got, err)
			}
		}
		gate <- true
		expect(nil, 0)
		expect(errNoAnswer, readPatience)
		expect(errNoAnswer, 0)
		close(gate)
		synctest.Wait()
		expect(nil, 0)
	})
}
