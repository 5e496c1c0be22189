package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestDipsOnASiteThatKeepsChangingDoNotHoldTheStreamBack(t *testing.T) {
	f := newFunnel()
	f.run(600, 1000, time.Minute)
	for at := range 60 {
		cut := 1000.0
		if at%10 >= 7 {
			cut = 250
		}
		if f.change().run(600, cut, second); f.pile > 100 {
			t.Fatalf("after %d s of churn, %.0f packets waited at the post", at+1, f.pile)
		}
	}
}

func TestANewPostOpensAtTheRateThatItOverheard(t *testing.T) {
	f := newFunnel()
	for ; f.now < time.Minute; f.now += Period {
		f.pacer.Overhear(&wire.Pulse{Stamp: uint64(f.now / StampUnit), Pace: 630, Intake: 600})
	}
	f.pile = 3 * 600
	if o := f.run(600, 1000, 3*second); o.admitted < 700 {
		t.Errorf("with 600 a second offered and more waiting, it admitted %.0f", o.admitted)
	}
}

func TestTheDipAsAShiftGoesOffIsNotTakenForItsCut(t *testing.T) {
	f := newFunnel()
	f.late = 300 * time.Millisecond
	f.run(450, 900, 70*second)
	f.run(450, 40, 2*second) // no scan has shown it yet
	f.tamper = func(w *wire.Worst) { w.Tablets = 15 }
	f.change().run(450, 900, 4*second)
	if o := f.run(450, 900, 5*second); o.admitted < 0.99*450 {
		t.Errorf("the post admitted %.0f of 450 a second", o.admitted)
	}
}

func TestANewPostHasRoomForTabletsThatTheChangeLeftBehind(t *testing.T) {
	f := newFunnel()
	f.pacer.governor.Inherit(600, false)
	f.pulse.Stamp, f.pulse.Head, f.backlog, f.late = 1, 2600, 2600, 0
	if o := f.run(600, 1000, 3*second); o.admitted < 0.9*600 {
		t.Errorf("it admitted %.0f of 600 a second", o.admitted)
	}
}

func TestALargeSiteWhoseCountIsNeverWholeIsNotHeldToTheFirstCeiling(t *testing.T) {
	for members, held := range map[int]bool{40: true, 3000: false} {
		f := newFunnel()
		f.members, f.late = members, 200*time.Millisecond
		f.run(flatOut, 1000, 11*second)
		if o := f.run(flatOut, 1000, 4*second); o.admitted < 1.1*stretch*firstGuess != held {
			t.Errorf("with 20 of %d members heard, the post admitted %.0f a second after 11 s", members, o.admitted)
		}
	}
}

func TestALargeSiteThatHasAnsweredThePollIsNotWaitedForAgain(t *testing.T) {
	for answers, held := range map[int]bool{2000: true, 2990: false} {
		f := newFunnel()
		f.members, f.answers, f.late = 3000, answers, 200*time.Millisecond
		f.run(flatOut, 1000, 5*second)
		if o := f.run(flatOut, 1000, 2*second); o.admitted < 1.1*stretch*firstGuess != held {
			t.Errorf("with %d answers from 3,000 members, the post admitted %.0f a second after 5 s", answers, o.admitted)
		}
	}
}
