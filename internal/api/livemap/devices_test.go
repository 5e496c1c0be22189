package livemap

import (
	"fmt"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/meshtest"
)

func TestAnSOSOutlastsAndFollowsItsOwnDevicesPosition(t *testing.T) {
	a, alarm := newAtlas(), reported(1, "Boat", "cot/T/alert", event("T", "b-a-o-tbl", `lat="1" lon="1"`, "<emergency/>"))
	moved, tablets := reported(2, "Boat", "cot/T", event("T", "a-f-G", `lat="2" lon="2"`, "")), reported(3, "Boat", "position", "3,3")
	breach := reported(4, "Boat", "cot/fence/alert", event("fence", "b-a-g", `lat="4" lon="4"`, "<emergency/>"))
	for _, u := range []update{alarm, moved, tablets, breach} {
		a.apply(u)
	}
	exactly(a, alarm, moved, tablets, breach)
	expectCrews(t, a, "after both have moved", "Boat marker 2,2", "Boat sos 2,2", "Boat marker 4,4", "Boat position 3,3")
	if ended := a.sendingsBefore(a.now().Features[moved.Subject].unit, moved.Name); len(ended) > 0 {
		t.Error("to remove the tracker's marker would end its SOS")
	}
}

func TestAFullMapStillDrawsWhatIsUrgent(t *testing.T) {
	a := newAtlas()
	a.mostDrawn = 1
	a.apply(labelled(t, 1, "", unit("a", "A", 5, 51)))
	if addUrgent(a, unit("b", "Help", 5, 51)); !strings.HasPrefix(seen(a), "[1 2]") {
		t.Errorf("it shows %s", seen(a))
	}
}

func TestAFeatureThatWasLeftOutIsDrawnOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	mesh, a := meshtest.Start(t, 3), newAtlas()
	a.mostDrawn = 1
	for _, text := range []string{unit("a", "A", 5, 51), unit("b", "B", 5, 51)} {
		publish(t, mesh, text)
		_, had := a.position()
		followUntil(t, mesh.Nodes[0].HTTP, a, func(s state) bool { return s.Seq > had && len(s.Gaps) == 0 })
	}
	if a.now().LeftOut != 1 || len(a.now().Gaps) > 0 {
		t.Fatalf("a full map has left out %d, and is to read %v", a.now().LeftOut, a.now().Gaps)
	}
	publish(t, mesh, withGeometry("a", "null"))
	followUntil(t, mesh.Nodes[0].HTTP, a, func(s state) bool { return s.Seq == 3 && s.LeftOut == 0 && len(s.Gaps) == 0 })
	if a.drawnNow() != 1 || shown(a, "b") == "" {
		t.Errorf("it shows %s", seen(a))
	}
}

func TestACallThatAThiefMadeUpGoes(t *testing.T) {
	for _, hasItsKey := range []bool{false, true} {
		a, call := newAtlas(), reported(1, "Boat", "sos", string(crew.Report{Kind: crew.SOS, At: crew.Place{Lat: 51, Lon: 5}}.Encode()))
		if call.Signed = hasItsKey; hasItsKey {
			a.noteStatus(tidecast.Status{Name: "Raft", Revoked: []string{"Boat"}})
		}
		a.apply(call)
		a.rewind("0")
		a.withdraw(call.Cursor, 0)
		expectPanel(t, a, `SOS from the crew "Boat":withdrawn`)
		if features := a.now().Features; len(features) > 0 {
			t.Errorf("the map has %+v", features)
		}
	}
}

func TestAnAcknowledgedOrderThatIsForgottenStaysSilent(t *testing.T) {
	f, first := open(t, holding(t, "")), labelled(t, 1, `"urgent":true`, "Go")
	f.atlas.apply(first)
	key := f.atlas.ringing()[0].Key
	dismissAll(f.atlas)
	for seq := uint64(2); f.atlas.board.alerts[key].Seq > 0; seq++ {
		f.atlas.board.show(alert{Key: fmt.Sprint(seq), mark: mark{Seq: seq}, Dismissed: true})
	}
	saved(t, f)
	f.close()
	a := open(t, f.name).atlas
	a.rewind(cursorAt(1, 1))
	if a.fill(first); len(sounding(a)) > 0 {
		t.Error("it sounds again")
	}
}
