package livemap

import (
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

const notAtPost = "NOT KNOWN TO HAVE REACHED THE POST"

func TestWithNoPostAnSOSRingsOnceOnTheNextBoatAndAtTheDispatchers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const call = `SOS from the crew "tablet-1": "Taking water"`
	mesh := meshtest.Start(t, 4)
	mesh.Nodes[0].Stop()
	caller := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5.1, 51.81})
	next := openScreen(t, mesh.Nodes[2], "", keys.crewsLink, lonLat{5.11, 51.81})
	dispatcher := openScreen(t, mesh.Nodes[3], "", keys.dispatchersLink, lonLat{5.12, 51.81})
	caller.open("sos")
	caller.Type("#sos-text", "Taking water")
	caller.press("#send-sos")
	for _, s := range []*screen{next, dispatcher} {
		s.shows("#alert-list li:only-child", call, notAtPost, "by the crew's clock, and heard here")
		s.shows(".label.call", "SOS: tablet-1")
	}
	caller.shows("#sos-fate", "Not through yet. Heard by 2")
	caller.Until(`document.querySelector("#alerts").hidden && !/move towards/i.test(document.body.innerText)`)
	caller.Picture("heard-caller")
	next.Picture("heard-sos")
	next.acknowledge(call)
	next.open("reports")
	next.shows("#report-list", "SOS from tablet-1", notAtPost)
	next.stop()
	startWith(t, next.config, next.address)

	mesh.StartNode(0)
	caller.shows("#sos-fate", "Got through")
	dispatcher.shows("#alert-list li:only-child", call, "Update ")
	next.shows("#report-list li:only-child", "SOS from tablet-1", "It was sent")
	for _, s := range []*screen{next, dispatcher} {
		s.Until(`!document.body.innerText.includes("` + notAtPost + `") && [...page.features.values()].filter(f => f.name === "SOS: tablet-1").length === 1`)
	}
	if next.Value(`document.querySelector("#alerts").hidden && !page.isSounding()`) != "true" {
		t.Error("it has rung again")
	}

	mesh.Nodes[0].Stop()
	caller.confirm("#end-sos")
	next.shows("#alert-list li:only-child", "has ended its SOS", notAtPost)
	next.Until("!" + named("SOS: tablet-1"))
}

func heardCall(seq uint64, kind crew.Kind) (heard picture.Reading, published update) {
	published = reported(seq, "Boat", "sos", string(crew.Report{Kind: kind}.Encode()))
	published.Stamp = tidecast.StampAt(published.Sent)
	u := published.native()
	u.Cursor = tidecast.Cursor{}
	return picture.ReadHeard(u), published
}

func TestAHeardCallLeadsThePanelAndIsAcknowledgedOnlyOnceItHasANumber(t *testing.T) {
	a := addUrgent(newAtlas(), "Keep off the bridge")
	heard, published := heardCall(2, crew.SOS)
	a.picture.Early(heard)
	first := a.ringing()[0]
	if a.dismiss(map[string]string{first.Key: first.Text}); !first.isHeard() || len(a.owed()) > 0 {
		t.Errorf("the panel began with %+v, and the node is owed %v", first, a.owed())
	}
	if a.apply(published); len(a.owed()) != 1 || slices.ContainsFunc(a.ringing(), func(one alert) bool { return one.Sender != "" }) {
		t.Errorf("the panel has %+v, and the node is owed %v", a.ringing(), a.owed())
	}
}

func TestAHeardCallWhoseWordACrashHasLostStillEnds(t *testing.T) {
	before, after := newAtlas(), newAtlas()
	call, _ := heardCall(1, crew.SOS)
	before.picture.Early(call)
	after.board.put(before.ringing()[0])
	after.importAlerts("")
	end, _ := heardCall(2, crew.Safe)
	if after.picture.Early(end); len(after.ringing()) != 1 || !after.ringing()[0].AllClear {
		t.Errorf("%+v", after.ringing())
	}
}

func TestACrewsSecondAlarmRingsOnceThoughItsRepeatIsPublishedFirst(t *testing.T) {
	const raised, cancelled = `<emergency type="911 Alert">Boat 7</emergency>`, `<emergency cancel="true">Boat 7</emergency>`
	report := func(seq uint64, turn int, kind, detail string) update {
		u := reported(seq, "Boat", "cot/A-9-1-1", event("A-9-1-1", kind, here, detail))
		u.Sent, u.Urgent = dawn.Add(time.Duration(turn)*time.Second), true
		u.Stamp = tidecast.StampAt(u.Sent)
		return u
	}
	a, second, repeat := newAtlas(), report(4, 3, "b-a-o-tbl", raised), report(3, 4, "b-a-o-tbl", raised)
	second.Superseded, repeat.Urgent = true, false
	a.apply(report(1, 1, "b-a-o-tbl", raised))
	a.apply(report(2, 2, "b-a-o-can", cancelled))
	a.apply(repeat)
	if a.apply(second); len(a.ringing()) != 1 || a.ringing()[0].Name != second.Name {
		t.Fatalf("the panel has %+v", a.ringing())
	}
	dismissAll(a)
	repeat = report(5, 5, "b-a-o-tbl", raised)
	repeat.Urgent = false
	if a.apply(repeat); len(a.ringing()) > 0 {
		t.Errorf("it rings again: %+v", a.ringing())
	}
}
