package livemap

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
)

// labelled is an update of this moment, with more members as the node gives them.
func labelled(t *testing.T, seq uint64, members, text string) update {
	u := update{Seq: seq, Cursor: cursorAt(seq, 1), Text: text, Time: time.Now()}
	if err := json.Unmarshal([]byte("{"+members+"}"), &u); err != nil {
		t.Fatal(err)
	}
	return u
}

// seen is the numbers of the updates that are drawn, and the panel.
func seen(a *atlas) string {
	var drawn []uint64
	for _, e := range a.changes("", 0).Features {
		if !e.Removed && e.Report == nil {
			drawn = append(drawn, e.Seq)
		}
	}
	slices.Sort(drawn)
	return fmt.Sprint(drawn, sounding(a))
}

// exactly tells the map that its node's state has just those values.
func exactly(a *atlas, values ...update) {
	a.watch(tidecast.Event{Kind: tidecast.Reset})
	for _, u := range values {
		a.watch(tidecast.Event{Kind: tidecast.Value, Update: u.native()})
	}
	a.watch(tidecast.Event{Kind: tidecast.Exact, Update: tidecast.Update{Cursor: tidecast.Cursor{Seq: a.now().Seq}}})
}

func TestWhatASubjectShowedGoesWithItInAnyOrderAndAcrossRestarts(t *testing.T) {
	const s, urgent, removed, brief = `"subject":"s"`, `,"urgent":true`, `,"removed":true`, `,"expires_s":60`
	const event = `<event uid='a' type='a-f-G' time='2000-01-01T00:00:00Z' stale='2000-01-01T00:01:00Z'><point lat='1' lon='2'/></event>`
	const crew = `"sender":"Boat","subject":"crews/Boat/s"`
	a, b := unit("a", "A", 5, 51), unit("b", "B", 5, 51)
	nameless, alarm := strings.Replace(a, `"id":"a",`, "", 1), strings.Replace(event, "a-f-G", "b-a-o-tbl", 1)
	for name, c := range map[string]struct {
		updates [][2]string
		want    string
	}{
		"removed":          {[][2]string{{s, a}, {s + removed, ""}}, "[] []"},
		"back":             {[][2]string{{s, a}, {s + removed, ""}, {s, a}}, "[3] []"},
		"replaced":         {[][2]string{{s, a}, {s, nameless}, {s, b}}, "[3] []"},
		"replaced by text": {[][2]string{{s, a}, {s, "open"}}, "[] []"},
		"moved elsewhere":  {[][2]string{{s, a}, {`"subject":"t"`, a}, {s + removed, ""}}, "[2] []"},
		"no fix":           {[][2]string{{s, a}, {s, unit("a", "A", 0, 0)}}, "[1] []"},
		"expired":          {[][2]string{{s, b}, {s + brief + urgent, a}}, "[] []"},
		"renewed":          {[][2]string{{s + brief, a}, {s + `,"expires_s":600`, a}}, "[2] []"},
		"order replaced":   {[][2]string{{s + urgent, "Go"}, {s + urgent, "Stay"}}, "[] [Stay]"},
		"order cancelled":  {[][2]string{{s + urgent, "Go"}, {s + urgent + removed, ""}}, `[] [CANCELLED: "s" no longer stands.]`},
		"alarm removed":    {[][2]string{{`"subject":"cot/a"` + urgent, alarm}, {`"subject":"cot/a"` + removed, ""}}, "[] []"},
		"stale unit":       {[][2]string{{`"subject":"cot/a"` + brief, event}}, "[1] []"},
		"one topic":        {[][2]string{{`"subject":"mqtt/t"`, `{"topic":"t","json":` + a + `}`}, {`"subject":"mqtt/t"`, `{"topic":"t","json":` + b + `}`}}, "[1 2] []"},
		"reports":          {[][2]string{{s, a}, {crew + urgent, "SOS"}, {crew, alarm}, {crew, withGeometry("a", "null")}}, `[1] [SOS from the crew "Boat": "Alarm from a." From the crew "Boat": "SOS"]`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for seed := range uint64(12) {
					file := &stateFile{atlas: newAtlas()}
					restart := func() {}
					if path := filepath.Join(t.TempDir(), "map.json"); seed == 0 {
						restart = func() {
							var err error
							if file.lock != nil {
								_, err = file.save()
							}
							if file.close(); err == nil {
								file, err = openState(path)
							}
							if err != nil {
								t.Fatal(err)
							}
						}
					}
					order := rand.New(rand.NewPCG(seed, 0)).Perm(len(c.updates))
					if restart(); seed == 0 {
						slices.Sort(order)
					}
					for _, i := range order {
						file.atlas.apply(labelled(t, uint64(i+1), c.updates[i][0], c.updates[i][1]))
						restart()
					}
					time.Sleep(2 * time.Minute)
					defer file.close()
					if seen(file.atlas) != c.want || file.atlas.board.dropped != 0 {
						t.Fatalf("in the order %v the map has %s, not %s, and %d dropped", order, seen(file.atlas), c.want, file.atlas.board.dropped)
					}
				}
			})
		})
	}
}

func TestExpiryGoesByThePostsClockWhateverTheTabletsSays(t *testing.T) {
	for _, wrong := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			u := labelled(t, 1, `"subject":"s","expires_s":60,"urgent":true`, unit("a", "A", 5, 51))
			u.Time = u.Time.Add(wrong)
			want := func(a *atlas, when, shown string) {
				if got := seen(a); got != shown {
					t.Errorf("with clocks %v apart, %s, the map has %s, not %s", wrong, when, got, shown)
				}
			}
			late := newAtlas()
			late.apply(u)
			want(late, "before any live update", "[1] [A]")
			late.noteStatus(tidecast.Status{Delivered: 1, PostTime: u.Time.Add(time.Minute)})
			want(late, "once an idle post has said that the time is up", "[] []")
			late.noteStatus(tidecast.Status{Delivered: 2, PostTime: u.Time.Add(time.Second), LiveStale: new(0.1)})
			want(late, "once the post's clock is set back", "[] []")
			exactly(late, u)
			want(late, "if the state still has it", "[1] [A]")

			path := filepath.Join(t.TempDir(), "map.json")
			cutOff, err := openState(path)
			if err == nil {
				cutOff.atlas.apply(u)
				time.Sleep(time.Minute)
				_, err = cutOff.save()
			}
			if cutOff.close(); err == nil {
				cutOff, err = openState(path)
			}
			if err != nil {
				t.Fatal(err)
			}
			defer cutOff.close()
			cutOff.atlas.noteStatus(tidecast.Status{Delivered: 1, PostTime: u.Time})
			want(cutOff.atlas, "after a minute out of reach and a restart", "[] []")
		})
	}
}
