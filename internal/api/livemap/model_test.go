package livemap

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
)

// fact is an update, and the truth about it.
type fact struct {
	update
	turn int // the true order
	// It gives id this name, or removes it if that is empty.
	id, name string
	order    string
}

// trial is a stream, and a map that reads it in any order.
type trial struct {
	*testing.T
	*rand.Rand
	stream    []fact
	turn      int
	file      *stateFile
	dismissed map[string]bool
}

var dawn = time.Date(2030, 1, 31, 6, 0, 0, 0, time.UTC)

func timedEvent(uid, kind, detail string, at time.Time) string {
	text := strings.NewReplacer("2030-01-31T08:59:00Z", at.Format(time.RFC3339), "2030-01-31T09:00:00Z", at.Add(10*time.Second).Format(time.RFC3339)).
		Replace(event(uid, kind, here, detail))
	return string(cot.Stamp([]byte(text), at))
}

// publish adds updates of a term. Some events wait in their bridge until the rest have gone.
func (r *trial) publish(term uint64, count int) {
	var prompt, held []fact
	for range count {
		r.turn++
		f := fact{turn: r.turn, id: fmt.Sprint("u", r.IntN(30)), name: fmt.Sprint("name ", r.turn)}
		f.Time = dawn.Add(time.Duration(r.turn) * 2 * time.Second)
		switch r.IntN(6) {
		case 0:
			f.id, f.order = "", fmt.Sprint("order ", r.turn)
			f.Text, f.Urgent = f.order, true
		case 1, 2:
			f.name, f.Text = "", withGeometry(f.id, "null")
		case 3:
			f.Text = unit(f.id, f.name, 5, 51)
		default:
			f.id = fmt.Sprint("boat ", r.IntN(4))
			if f.Text = timedEvent(f.id, "a-f-G", `<contact callsign="`+f.name+`"/>`, f.Time); r.IntN(3) == 0 {
				f.Time = f.Time.Add(time.Hour)
				held = append(held, f)
				continue
			}
		}
		prompt = append(prompt, f)
	}
	for _, f := range append(prompt, held...) {
		f.Seq = uint64(len(r.stream) + 1)
		f.Cursor = cursorAt(f.Seq, term)
		r.stream = append(r.stream, f)
	}
}

// strays reports a whole cursor that is not the stream's.
func (r *trial) strays(cursor string) bool {
	seq := seqOf(cursor)
	return placeOf(cursor)[0] == thiefsTerm && (seq > uint64(len(r.stream)) || r.stream[seq-1].Cursor != cursor)
}

const thiefsTerm, sharedUpdates = 9, 40

func leaveThief(a *atlas) {
	a.rewind(cursorAt(sharedUpdates, 1))
	a.withdraw(cursorAt(sharedUpdates+1, thiefsTerm), sharedUpdates)
}

// step does one thing that the program may do next, or kills it. It reports whether anything is left to read.
func (r *trial) step() bool {
	a := r.file.atlas
	cursor, seq := a.position()
	gaps, end := a.gaps(), uint64(len(r.stream))
	switch n := r.IntN(100); {
	case n < 2:
		r.file.close()
		r.open()
		return true
	case n < 4:
		saved(r, r.file)
	case n < 8:
		if panel := a.changes("", 0).Alerts; len(panel) > 0 && n < 6 {
			seen := panel[r.IntN(len(panel))]
			a.dismiss(map[string]string{seen.Key: seen.Text})
			r.dismissed[seen.Text] = true
		}
		if err := r.file.saveAlerts(); err != nil {
			r.Fatal(err)
		}
	case r.strays(cursor):
		leaveThief(a)
		return true
	case n < 11 && seq+5 < end:
		a.picture.Skip(r.stream[seq+4].Cursor, false)
	case n < 50 && seq < end:
		a.apply(r.stream[seq].update)
	case len(gaps) > 0:
		g := gaps[r.IntN(len(gaps))]
		after := seqOf(g.After)
		after += r.Uint64N(g.Through - after)
		if read := a.now(); r.strays(read.CursorAfter(after)) {
			leaveThief(a)
		} else if after < end {
			a.fill(r.stream[after].update)
		}
	}
	cursor, seq = a.position()
	return seq != end || len(a.gaps()) > 0 || r.strays(cursor)
}

func (r *trial) open() {
	r.file = open(r, r.file.name)
}

func (r *trial) check() {
	names, orders := map[string]string{}, []string(nil)
	for _, f := range slices.SortedFunc(slices.Values(r.stream), func(a, b fact) int { return a.turn - b.turn }) {
		if names[f.id] = f.name; f.order != "" && !r.dismissed[f.order] {
			orders = slices.Insert(orders, 0, f.order)
		}
	}
	maps.DeleteFunc(names, func(id, name string) bool { return id == "" || name == "" })
	c, drawn, panel := r.file.atlas.changes("", 0), map[string]string{}, []string(nil)
	for key, e := range c.Features {
		var f struct{ Properties struct{ Name string } }
		if !e.Removed && json.Unmarshal(e.Feature, &f) == nil {
			drawn[strings.TrimPrefix(key, "id ")] = f.Properties.Name
		}
	}
	for _, a := range c.Alerts {
		if a.Astray == "" {
			panel = append(panel, a.Text)
		}
	}
	if !maps.Equal(drawn, names) || !slices.Equal(panel, orders) {
		r.Fatalf("the map has\n%v and %q, not\n%v and %q", drawn, panel, names, orders)
	}
}

// The map reads a thief's branch for a while, and is killed now and then.
func TestTheMapIsTheSameInAnyOrderOfReading(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Seeds[uint64](30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), file: open(t, holding(t, "")), dismissed: map[string]bool{}}
			r.file.close()
			r.open()
			r.publish(1, sharedUpdates)
			r.publish(thiefsTerm, 20)
			for steps := r.IntN(300); steps > 0 && r.step(); steps-- {
			}
			r.stream = r.stream[:sharedUpdates]
			r.publish(1, 10+r.IntN(20))
			for steps := 0; r.step(); steps++ {
				if steps > 100_000 {
					t.Fatalf("it never ends: %+v", r.file.atlas.gaps())
				}
			}
			r.check()
		})
	}
}
