package world

import (
	"reflect"
	"runtime"
	"testing"
	"time"
)

func TestReachIsTheSameOnAnyNumberOfCores(t *testing.T) {
	s := scattered(t, 600, "{at: 1s, do: churn, for: 5s, share: 0.5}")
	reachOn := func(cores int) [][]Pair {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		w := New(s)
		if changes := len(w.Advance(3 * time.Second)); changes < 10_000 {
			t.Fatalf("%d changes are too few to share", changes)
		}
		return w.reach
	}
	if !reflect.DeepEqual(reachOn(1), reachOn(3)) {
		t.Error("it differs")
	}
}
