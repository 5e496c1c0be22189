package cot

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func eventWith(t *testing.T, uid, kind, detail string) Event {
	t.Helper()
	e, err := Parse(fmt.Appendf(nil, `<event uid=%q type=%q stale="2030-01-01T00:00:00Z"><point lat="1" lon="2"/><detail>%s</detail></event>`, uid, kind, detail))
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// heededAs is what ATAK's list of emergencies makes of an event.
func heededAs(text []byte) Kind {
	emergency, _, _ := findTag(text, "event/detail/emergency")
	link, _, _ := findTag(text, "event/detail/link")
	switch {
	case emergency != nil && strings.EqualFold(emergency.get("cancel"), "true"):
		return Cancel
	case emergency != nil && emergency.get("type") != "" && link != nil:
		return Alarm
	}
	return Plain
}

func TestEveryFormOfAlarmAndEndReachesATAKAsWhatItIs(t *testing.T) {
	for _, kind := range []string{"a-f-G-U-C", "b-m-p-s-m", "b-a", "b-a-o", "b-a-o-tbl", "b-a-g", "b-a-o-can"} {
		for _, detail := range []string{"", `<emergency/>`, `<emergency type="Cancel"/>`, `<emergency type="911" cancel="false"/>`, `<emergency cancel="true"/>`, `<emergency cancel="True"/>`} {
			want := Alarm
			if kind == "b-a-o-can" || strings.Contains(strings.ToLower(detail), "true") {
				want = Cancel
			} else if detail == "" && !strings.HasPrefix(kind, "b-a") {
				want = Plain
			}
			e := eventWith(t, "T-9-1-1", kind, detail)
			if e.Kind() != want || e.Outline().Event().Kind() != want {
				t.Errorf("%s with %s is of the kind %d, and its outline of %d, not %d", kind, detail, e.Kind(), e.Outline().Event().Kind(), want)
			}
			for whose, served := range map[string][]byte{"post": e.Listable().XML, "crew": Crew("Boat 1").Attribute(e, "u", time.Now())} {
				if got := heededAs(served); got != want {
					t.Errorf("ATAK takes the %s's %s with %s for the kind %d, not %d", whose, kind, detail, got, want)
				}
			}
		}
	}
}

func TestAPrivateMessageGoesByItsUIDAndNotByACallSignThatHasPassedOn(t *testing.T) {
	e := eventWith(t, "m", "b-t-f", `<__chat id="crews/tablet-3" chatroom="tablet-2: OTTER"><chatgrp uid1="crews/tablet-3"/></__chat><marti><dest callsign="tablet-2: OTTER"/></marti>`)
	if former := (Recipient{Crew: Crew("tablet-2").Called("Boat 9")}); former.Gets(&e) {
		t.Error("the call sign's last holder gets it")
	}
	if meant := (Recipient{Crew: Crew("tablet-3").Called("Boat 7")}); !meant.Gets(&e) {
		t.Error("its addressee does not get it")
	}
}
