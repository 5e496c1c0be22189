package livemap

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
)

// deskOf is a dispatcher whose map reads at once what it publishes.
func deskOf(t *testing.T, a *atlas) (context.Context, dispatcher) {
	return servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, seq := a.position()
		a.apply(update{Seq: seq + 1, Cursor: cursorAt(seq+1, 1), Urgent: r.FormValue("urgent") != "", Subject: r.FormValue("subject"), Removed: r.FormValue("remove") != "", Text: string(body)})
		reply(w, struct{}{})
	})), dispatcher{follower{node: sourceAt("127.0.0.1:0"), atlas: a}}
}

func TestACancellationSaysWhichValueItIsMeantFor(t *testing.T) {
	const given = "2030-01-31T09:00:02.118Z"
	a, asOf := newAtlas(), ""
	a.apply(labelled(t, 1, `"urgent":true,"subject":"s","time":"`+given+`"`, "Go"))
	_, desk := deskOf(t, a)
	ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asOf = r.FormValue("as_of")
		reply(w, struct{}{})
	}))
	if err := desk.cancel(ctx, removal{Key: "k", Target: a.ringing()[0].Key}); err != nil || asOf != given {
		t.Errorf("it is as of %q: %v", asOf, err)
	}
}

func TestEachUrgentRemovalOfARoutineValueSounds(t *testing.T) {
	const removal = `"urgent":true,"subject":"s","removed":true`
	for _, second := range []string{removal, removal + `,"recovered":true`} {
		a := newAtlas()
		for i, members := range []string{`"subject":"s"`, removal, `"subject":"s"`, second} {
			dismissAll(a)
			a.apply(labelled(t, uint64(i+1), members, ""))
		}
		a.picture.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "4" })
		if owed := a.owed(); len(owed) != 1 || len(sounding(a)) != 1 {
			t.Errorf("after %s it acknowledges %v, and the panel has %q", second, owed, sounding(a))
		}
	}
}

func TestAUnitIsDrawnThoughAnotherSubjectGivesItNoFix(t *testing.T) {
	for _, subjects := range [][]string{{"radio"}, {""}, {"gps", "radio"}} {
		a, updates := newAtlas(), []update{labelled(t, 1, `"subject":"gps"`, unit("a", "A", 5, 51))}
		for i, subject := range subjects {
			updates = append(updates, labelled(t, uint64(i+2), `"subject":"`+subject+`"`, unit("a", "A", 0, 0)))
		}
		for _, u := range updates {
			a.apply(u)
		}
		if exactly(a, updates...); seen(a) != "[1] []" {
			t.Errorf("after no fix under %q it has %s", subjects, seen(a))
		}
	}
}

func TestRemovingACrewsMarkerEndsEachSendingOfIt(t *testing.T) {
	a, marker := newAtlas(), event("m", "a-u-G", here, "")
	sent := []update{reported(1, "Boat", "cot/m", marker), reported(2, "Boat", "cot/m/to/x", marker)}
	for _, u := range sent {
		a.apply(u)
	}
	exactly(a, sent...)
	ctx, desk := deskOf(t, a)
	err := desk.remove(ctx, removal{Key: "k", Target: sent[1].Subject, Name: sent[1].Name})
	for _, u := range sent {
		if err != nil || a.picture.Latest(picture.EndingOf(u.Name)) == nil {
			t.Errorf("%s is not ended: %v", u.Subject, err)
		}
	}
}

func TestARemovedAlarmDoesNotComeBackWithItsTracker(t *testing.T) {
	position := event("trk", "a-f-G", here, "")
	a := add(newAtlas(), event("trk", "b-a-o-tbl", here, ""), position, withGeometry("trk", "null"), position)
	if dismissAll(a); seen(a) != "[4] []" {
		t.Errorf("the map has %s", seen(a))
	}
}

func TestRemovingATrackersAlarmEndsOnlyTheOneThatWasSeen(t *testing.T) {
	a, alarm := newAtlas(), event("trk", "b-a-o-tbl", here, "")
	a.apply(labelled(t, 1, `"urgent":true,"subject":"cot/trk"`, alarm))
	a.picture.Skip(cursorAt(2, 1), false)
	ctx, desk := deskOf(t, a)
	if err := desk.remove(ctx, removal{Key: "k", Target: "id trk"}); err != nil || seen(a) != "[] []" {
		t.Errorf("after its removal the map has %s: %v", seen(a), err)
	}
	if a.merge(labelled(t, 2, `"urgent":true,"subject":"cot/trk"`, alarm)); shown(a, "trk") == "" || len(sounding(a)) != 1 {
		t.Errorf("after a newer alarm the map has %s", seen(a))
	}
}

func TestAnSOSThatAnEarlierReleaseSavedEndsWithItsCall(t *testing.T) {
	for subject, end := range map[string]string{"sos": string(crew.Report{Kind: crew.Safe}.Encode()), "cot/b-9-1-1": event("b-9-1-1", "b-a-o-can", here, "")} {
		a, saved := newAtlas(), alert{Sender: "Boat", Text: `SOS from the crew "Boat": "sinking"`, Feature: "crews/Boat/" + subject}
		saved.Seq, saved.Place = 1, place{1, 1, 1}
		a.board.put(convertAlert(saved, nil))
		a.importAlerts("")
		if exactly(a, reported(2, "Boat", subject, end)); slices.Contains(sounding(a), saved.Text) {
			t.Errorf("the panel has %q", sounding(a))
		}
	}
}

func TestAUnitMovesWithNoGapThoughTheStateIsAhead(t *testing.T) {
	a := newAtlas()
	a.apply(labelled(t, 1, `"subject":"s"`, unit("a", "A", 5, 51)))
	if exactly(a, labelled(t, 2, `"subject":"s"`, unit("a", "A", 5, 52))); seen(a) != "[2] []" {
		t.Errorf("while the state is ahead it has %s", seen(a))
	}
}

func TestARemovedSOSTakesItsEarlierPressesWithItForGood(t *testing.T) {
	a := newAtlas()
	ctx, desk := deskOf(t, a)
	press := func(words string) {
		_, seq := a.position()
		a.apply(reported(seq+1, "Boat", "sos", string(crew.Report{Kind: crew.SOS, Text: words}.Encode())))
	}
	press("First")
	press("Second")
	if err := desk.remove(ctx, removal{Key: "k", Target: "crews/Boat/sos"}); err != nil {
		t.Fatal(err)
	}
	if press("Third"); len(sounding(a)) != 1 {
		t.Errorf("the panel has %q", sounding(a))
	}
}

func TestRemovingAnOrdersPlaceCancelsItAloud(t *testing.T) {
	post := newAtlas()
	ctx, desk := deskOf(t, post)
	if err := errors.Join(desk.order(ctx, newOrder{Key: "a", Text: "Go", At: &crew.Place{Lat: 51, Lon: 5}}), desk.remove(ctx, removal{Key: "b", Target: "id orders/a"})); err != nil {
		t.Fatal(err)
	}
	if all := post.earlier(""); len(all) != 2 || !all[0].Removal {
		t.Errorf("the orders are %+v", all)
	}
}

func TestATrackersAlarmAfterItsRemovalIsUnseen(t *testing.T) {
	post := newAtlas()
	ctx, desk := deskOf(t, post)
	raise := func(seq uint64) {
		post.apply(labelled(t, seq, `"urgent":true,"subject":"cot/T/alert"`, trackersAlarm("T", "help")))
	}
	raise(1)
	if err := errors.Join(desk.markSeen(ctx, sighting{Key: "a", Name: post.list(post.ringing())[0].Mark}), desk.remove(ctx, removal{Key: "b", Target: "id T"})); err != nil {
		t.Fatal(err)
	}
	if raise(4); !post.list(post.earlier("help"))[0].Unseen {
		t.Error("it counts as seen")
	}
}

func TestWordOfACrewsRemovedCallOutlastsARestart(t *testing.T) {
	name := holding(t, "")
	file := open(t, name)
	file.atlas.noteStatus(tidecast.Status{Name: "Boat"})
	file.atlas.apply(reported(1, "Boat", "sos", string(crew.Report{Kind: crew.SOS}.Encode())))
	file.atlas.now()
	add(file.atlas, withGeometry("crews/Boat/sos", "null"))
	saved(t, file)
	file.close()
	a := open(t, name).atlas
	if a.noteStatus(tidecast.Status{Name: "Boat"}); len(sounding(a)) != 1 {
		t.Errorf("the panel has %q", sounding(a))
	}
}

func TestACrewIsToldOfARemovalOnlyOnceNoCallOfItsOwnStands(t *testing.T) {
	pressed, note := reported(1, "Boat", "sos", string(crew.Report{Kind: crew.SOS}.Encode())), reported(2, "Boat", "", "SOS: one is injured")
	note.Urgent = true
	for _, calls := range [][]update{{note, pressed}, {pressed, note}} {
		a := newAtlas()
		a.noteStatus(tidecast.Status{Name: "Boat"})
		for _, u := range []update{pressed, note, reported(3, "Other", "sos", pressed.Text)} {
			a.apply(u)
		}
		dismissAll(a)
		for i, call := range calls {
			ending := picture.EndingOf(call.Name)
			a.apply(labelled(t, uint64(4+i), `"subject":"`+ending+`"`, "removed"))
			if got := sounding(a); len(got) != i || i == 1 && got[0] != removalNotice(alert{}).Text {
				t.Errorf("after %d of its 2 calls are removed, it rings for %q", i+1, got)
			}
		}
	}
}
