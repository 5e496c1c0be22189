package threads

import (
	"testing"
	"time"
)

func TestOnlyWorkBeyondRadioRatesAsksForThreads(t *testing.T) {
	for perSecond, want := range map[uint64]bool{0: false, 3200: false, 6000: true} {
		var load Load
		for ms := range uint64(3000) {
			load.Note(time.Duration(ms)*time.Millisecond, ms*perSecond/1000)
		}
		if asked := len(busy) > 0; asked != want {
			t.Errorf("at %d frames a second, asked is %v", perSecond, asked)
		} else if asked {
			<-busy
		}
	}
}
