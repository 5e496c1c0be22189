package cot

import (
	"strings"
	"testing"
	"time"
)

func TestAStampMayNameItsBridgeInTheSameRoom(t *testing.T) {
	e, arrived := Event{XML: []byte(sample)}, time.UnixMilli(1.9e12+1)
	for _, e.Bridge = range []uint32{0, 1, 2006, 1<<BridgeBits - 1} {
		text := e.Stamped(arrived)
		if got, err := Parse(text); err != nil || got.Bridge != e.Bridge || !got.Arrived.Equal(arrived) || string(got.XML) != sample || len(text) != len(Stamp(e.XML, arrived)) {
			t.Errorf("%s has the bridge %d and the time %v: %v", text, got.Bridge, got.Arrived, err)
		}
	}
}

func TestAStampIsTheLastBridgesAndTakesNoRoom(t *testing.T) {
	longest, arrived := strings.Replace(sample, "Łódź", strings.Repeat("x", LongestEvent-len(sample)+len("Łódź")), 1), time.UnixMilli(1.9e12+1)
	forged, err := Parse(Stamp([]byte(longest), arrived.Add(time.Hour)))
	if err != nil {
		t.Fatal(err)
	}
	if e, err := Parse(Stamp(forged.XML, arrived)); err != nil || string(e.XML) != longest || !e.Arrived.Equal(arrived) {
		t.Errorf("it arrived at %v, with %d bytes: %v", e.Arrived, len(e.XML), err)
	}
}
