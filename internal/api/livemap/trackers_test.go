package livemap

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
)

const raisedAt, drifted = `lat="1" lon="1"`, `lat="2" lon="2"`

// afterReports takes a subject and a text for each of one crew's reports.
func afterReports(reports ...[2]string) *atlas {
	a := newAtlas()
	var values []update
	for i, r := range reports {
		values = append(values, reported(uint64(i+1), "Boat", r[0], r[1]))
		a.apply(values[i])
		exactly(a, values...)
		a.changes("", 0)
	}
	return a
}

func TestAnSOSNeverMovesToAnotherDevice(t *testing.T) {
	for _, uid := range []string{"T", "T-9-1-1"} {
		call, boat := [2]string{"cot/A", event(uid, "b-a-o-tbl", raisedAt, "<emergency/>")}, [2]string{"position", "3,3"}
		fix, lost := [2]string{"cot/T", event("T", "a-f-G", drifted, "")}, [2]string{"cot/T", event("T", "a-f-G", nowhere, "")}
		expectCrews(t, afterReports(call, fix, lost, boat), "with its fix lost", "Boat sos 2,2", "Boat marker 2,2", "Boat position 3,3")
		expectCrews(t, afterReports(call, lost, boat), "with no fix since", "Boat sos 1,1", "Boat note ", "Boat position 3,3")
	}
}

func TestACrewsCancellationLeavesItsTrackerOnTheMap(t *testing.T) {
	a := afterReports([2]string{"cot/T", event("T", "a-f-G", drifted, "")}, [2]string{"cot/T/alert", event("T", "b-a-o-can", raisedAt, "")})
	expectCrews(t, a, "after the cancellation", "Boat marker 2,2", "Boat safe ")
}

func TestACrewsMarkerOnASubjectKeepsItsLastPlace(t *testing.T) {
	first := [2]string{"drone", unit("d", "D", 5, 51)}
	a := afterReports(first, [2]string{"drone", unit("d", "D", 0, 0)})
	if expectCrews(t, a, "with no fix", "Boat marker 5,51"); a.now().Features["crews/Boat/drone"].Doubt == nil {
		t.Error("the old place passes for a current one")
	}
	expectCrews(t, afterReports(first, [2]string{"drone", unit("e", "E", 0, 0)}), "after another id", "Boat note ")
}

func TestTheEndOfAnotherAlertIsNotCalledTheEndOfAnSOS(t *testing.T) {
	for uid, want := range map[string]string{"fence": `has ended the alert "fence"`, "A-9-1-1": "has ended its SOS"} {
		if got := reportIn(reported(1, "Boat", "cot/a", event(uid, "b-a-o-can", here, ""))).words(); !strings.Contains(got, want) {
			t.Errorf("the panel says %s", got)
		}
	}
}

func TestAnAlarmIsDrawnAfterItsTrackersPositionIsRemoved(t *testing.T) {
	a := newAtlas()
	a.apply(labelled(t, 1, `"subject":"cot/T/alert","urgent":true`, event("T", "b-a-o-tbl", raisedAt, "<emergency/>")))
	a.apply(labelled(t, 2, `"subject":"cot/T"`, event("T", "a-f-G", drifted, "")))
	if a.apply(labelled(t, 3, `"subject":"cot/T","removed":true`, "")); !strings.HasPrefix(seen(a), "[1] ") {
		t.Errorf("it shows %s", seen(a))
	}
}

func TestAnUrgentCollectionLeavesEarlierCalls(t *testing.T) {
	a := newAtlas()
	for i, id := range []string{"a", "b"} {
		text := fmt.Sprintf(`{"topic":"calls","json":{"type":"FeatureCollection","features":[%s]}}`, unit(id, "Help", 5, 51))
		a.apply(labelled(t, uint64(i+1), `"subject":"mqtt/calls","urgent":true`, text))
	}
	if !strings.HasPrefix(seen(a), "[1 2]") {
		t.Errorf("it shows %s", seen(a))
	}
}

func TestWhatTwoBridgesHeardInNoSureOrderIsShownWithItsDoubt(t *testing.T) {
	a, seq := newAtlas(), uint64(0)
	hear := func(bridge uint32, wait time.Duration, text string) {
		seq++
		e, _ := cot.Parse([]byte(text))
		at := time.Unix(1e9+int64(seq), 0)
		u := labelled(t, seq, fmt.Sprintf(`"subject":%q,"urgent":%t`, e.Label(), e.IsUrgent()), string(e.Stamped(at)))
		u.Stamp, u.Time = tidecast.StampAt(at), at.Add(wait)
		u.Stamp.Run = bridge
		a.apply(u)
	}
	hear(1, 0, event("U", "a-f-G", raisedAt, ""))
	hear(2, time.Minute, event("U", "a-f-G", drifted, ""))
	if e := a.now().Features["id U"]; e.Seq != 2 || e.Doubt == nil {
		t.Errorf("it shows update %d with the doubt %v", e.Seq, e.Doubt)
	}
	hear(1, 0, event("T", "b-a-o-tbl", raisedAt, "<emergency/>"))
	a.now()
	hear(2, time.Minute, event("T", "b-a-o-can", raisedAt, ""))
	if c := a.now(); len(c.Alerts) != 1 || c.Alerts[0].IsEnd || !c.Alerts[0].MayBeOlder || len(c.Calls) == 0 {
		t.Errorf("the panel has %+v", c.Alerts)
	}
	hear(2, 0, event("T", "b-a-o-can", raisedAt, ""))
	if c := a.now(); len(c.Alerts) != 1 || !c.Alerts[0].IsEnd || len(c.Calls) > 0 {
		t.Errorf("after an end that is sure, the panel has %+v", c.Alerts)
	}
}
