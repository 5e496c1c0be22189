package cot

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestAStampIsTheLastBridgesAndTakesNoRoom(t *testing.T) {
	longest, arrived := strings.Replace(sample, "Łódź", strings.Repeat("x", MaxEvent-len(sample)+len("Łódź")), 1), time.UnixMilli(1.9e12+1)
	forged, err := Parse(Stamp([]byte(longest), arrived.Add(time.Hour)))
	if err != nil {
		t.Fatal(err)
	}
	if e, err := Parse(Stamp(forged.XML, arrived)); err != nil || string(e.XML) != longest || !e.Arrived.Equal(arrived) {
		t.Errorf("it arrived at %v, with %d bytes: %v", e.Arrived, len(e.XML), err)
	}
}

func TestNoOneWrongOrderMisplacesAnEvent(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		// The first event is truly the earlier.
		orders := [3][2]int64{{1, 2}, {1, 2}, {1, 2}}
		wrong := r.IntN(3)
		orders[wrong] = [2]int64{1 + r.Int64N(3), 1 + r.Int64N(3)}
		first, second := Timing{Arrived: orders[1][0], Sent: orders[2][0]}, Timing{Arrived: orders[1][1], Sent: orders[2][1]}
		byPlace := cmp.Or(cmp.Compare(orders[0][0], orders[0][1]), 1)
		first.Held, second.Held, second.Stranded = r.IntN(2) == 0, r.IntN(2) == 0, r.IntN(2) == 0
		if byPlace > 0 && !second.Stranded {
			first.Held = true
		}
		if first.Compare(second, byPlace) >= 0 || second.Compare(first, -byPlace) <= 0 {
			t.Fatalf("%+v is not before %+v, with their places compared as %d", first, second, byPlace)
		}
	}
	// The post's clock was put back, and it fills in the time for this sender.
	if (Timing{Arrived: 5, Sent: 5}).Compare(Timing{Arrived: 9, Sent: 9, Held: true}, 1) <= 0 {
		t.Error("an event that came straight into the stream lost to one before it")
	}
}

func TestAPositionThatAnAlarmHasJustPassedDoesNotReplaceIt(t *testing.T) {
	alarm := Timing{Arrived: 9000, Sent: 8900, Urgent: true}
	if passed := (Timing{Arrived: 8950, Sent: 8850}); passed.Compare(alarm, 1) > 0 || alarm.Compare(passed, -1) < 0 {
		t.Error("the alarm is replaced")
	}
	if (Timing{Arrived: 5, Sent: 5}).Compare(alarm, 1) < 0 {
		t.Error("a clock that was put back holds the alarm in place")
	}
}

// Two runs leave a reader with the same evidence, so no rule can be right in both.
func TestTwoWrongClocksLookLikeAnEventThatWasPassed(t *testing.T) {
	// Either the held event is the older and the other passed it, or it is the newer and both clocks were put back between them.
	first, held := Timing{Arrived: 9000, Sent: 9000}, Timing{Arrived: 5000, Sent: 5000, Held: true}
	if held.Compare(first, 1) >= 0 {
		t.Error("the stream's order won against both clocks")
	}
}
