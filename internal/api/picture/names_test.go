package picture

import (
	"testing"

	"tidecast/internal/base/crew"
	"tidecast/internal/base/site"
)

func TestACallThatItsPostCouldNotNameHasItsCallSign(t *testing.T) {
	s := newScreen(t)
	s.read(s.next("", site.RosterSubject("Boat", site.CallSignField), "Heron"))
	s.read(s.call(crew.SOS, "help"))
	var callers []string
	keys, _ := s.Keys()
	for _, key := range keys {
		for _, call := range s.Calls(s.Look(key)) {
			callers = append(callers, call.Caller())
		}
	}
	if len(callers) != 1 || callers[0] != "Heron" {
		t.Errorf("the callers are %q", callers)
	}
}

func TestADeviceMayBeConfirmedInAnyFormOfItsTabletsEnrolledName(t *testing.T) {
	for value, want := range map[string]bool{"Boat 7": true, "boat-7": true, "Heron [Boat 7]": true, "[Boat 7]": true, "Boat 7 [Boat 8]": false, "Heron": false} {
		s := newScreen(t)
		if s.read(s.next("", DeviceSubject("watch"), value)); s.owns("Boat 7", "watch") != want {
			t.Errorf("with %q it is %v", value, !want)
		}
	}
}
