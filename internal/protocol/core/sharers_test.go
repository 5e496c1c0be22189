package core

import "testing"

func TestOnlyTabletsThatAreCurrentFreeAirForABacklog(t *testing.T) {
	const inReach = 9 // of which one brings the stream in
	for catchingUp, want := range map[int]float64{0: 8, 2: 2, 8: 0, 9: 0} {
		if got := sharers(inReach, catchingUp); got != want {
			t.Errorf("with %d others catching up, it counts on the air of %v copies, want %v", catchingUp, got, want)
		}
	}
}
