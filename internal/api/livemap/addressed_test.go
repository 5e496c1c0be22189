package livemap

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func addressedTo(name string) string { return `<marti><dest callsign="` + name + `"/></marti>` }

func TestACancellationLeavesAnotherAddresseesAlarmOnTheMap(t *testing.T) {
	raised := func(to string) string {
		return event("T", "b-a-o-tbl", here, `<emergency type="For `+to+`"/>`+addressedTo(to))
	}
	a := add(newAtlas(), raised("B9"), raised("B1"))
	if seen(a) != "[1 2] [For B1 from T. For B9 from T.]" {
		t.Errorf("at first it has %s", seen(a))
	}
	if add(a, event("T", "b-a-o-can", here, addressedTo("B1"))); seen(a) != "[1] [The alarm from T is cancelled. For B9 from T.]" || shown(a, "T") == "" {
		t.Errorf("then it has %s", seen(a))
	}
}

func TestABreachLeavesItsUnitsAlarmOnTheMap(t *testing.T) {
	a := add(newAtlas(), event("T", "b-a-o-tbl", here, ""), event("T", "b-a-g", here, `<emergency type="Breach"/>`))
	if seen(a) != "[1 2] [Breach from T. Alarm from T.]" {
		t.Errorf("at first it has %s", seen(a))
	}
	if add(a, event("T", "b-a-o-can", here, "")); seen(a) != "[] [The alarm from T is cancelled.]" {
		t.Errorf("then it has %s", seen(a))
	}
}

func TestChatForOneCrewShowsOnlyOnItsMap(t *testing.T) {
	chat := func(to string) string {
		return event("c"+to, "b-t-f", nowhere, "<remarks>SOS for "+to+"</remarks>"+addressedTo(to))
	}
	for name, want := range map[string]string{"Boat 2": "OTTER, Boat 2: OTTER, Command post", "Boat 3": "Command post"} {
		a := newAtlas()
		for i, to := range []string{"Command post", "Boat 2: OTTER", "Boat 4"} {
			u := reported(uint64(i+1), "Boat 1", "", chat(to))
			u.Urgent = true
			a.apply(u)
		}
		addUrgent(a, chat("OTTER")) // as the post has heard it from a phone
		a.now()
		a.noteStatus(tidecast.Status{Name: name})
		exactly(a, reported(5, "Boat 2", "position", event("A-2", "a-f-G", here, `<takv/><contact callsign="OTTER"/>`)))
		got := regexp.MustCompile(`for ([^"|]+)`).FindAllStringSubmatch(strings.Join(sounding(a), "|"), -1)
		var to []string
		for _, match := range got {
			to = append(to, match[1])
		}
		if page, _ := json.Marshal(a.now()); strings.Join(to, ", ") != want || strings.Contains(string(page), "Boat 4") {
			t.Errorf("%s is shown chat for %q, and is given %s", name, to, page)
		}
	}
}

func TestTheDispatcherConfirmsWhoseADeviceIs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	raised := []byte(event("A-9-1-1", "b-a-o-tbl", here, `<emergency type="911 Alert">OTTER</emergency>`))
	if _, err := mesh.Nodes[0].PublishUrgent(meshtest.Context(t), "", raised); err != nil {
		t.Fatal(err)
	}
	desk := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	desk.Await("911 Alert from OTTER.")
	for _, body := range [][]byte{raised, []byte(event("A-9-1-1", "b-a-o-can", here, ""))} {
		sendReport(t, mesh.Nodes[1], tidecast.Report{Body: body, Subject: "cot/A-9-1-1", Urgent: true})
	}
	desk.Await("says this is over")
	desk.Tap("#alerts .device:enabled:not([hidden])")
	desk.Tap("#alerts .device:enabled:not([hidden])")
	desk.Until(`!document.querySelector("#alerts").innerText.includes("says this is over")`)
	if state, err := mesh.Nodes[0].State(meshtest.Context(t), "devices/A"); err != nil || len(state.Values) != 1 || string(state.Values[0].Body) != "tablet-1" {
		t.Errorf("the state has %v: %v", state.Values, err)
	}
}

func TestAnAddressedMarkerIsOnlyOnItsAddresseesMaps(t *testing.T) {
	for name, want := range map[string]int{"Boat 2": 1, "Boat 3": 0} {
		a := newAtlas()
		a.noteStatus(tidecast.Status{Name: name})
		a.apply(reported(1, "Boat 1", "", event("private", "b-m-p-s-m", here, addressedTo("Boat 2"))))
		if got := len(a.now().Features); got != want {
			t.Errorf("%s has %d features", name, got)
		}
	}
}

func TestAnOrderThatThePostMayHaveGivenBeforeSaysSo(t *testing.T) {
	a := newAtlas()
	follower{atlas: a}.Live(tidecast.Update{Cursor: cursorOf(cursorAt(1, 1)), Urgent: true, MayRepeat: true, Body: []byte("Go")})
	if all := a.list(a.ringing()); len(all) != 1 || !strings.Contains(all[0].headline(), "sent again") {
		t.Errorf("the panel has %+v", all)
	}
}
