package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidecast/internal/base/packet"
)

var noon = time.UnixMilli(1_800_000_000_000)

func entryOf(seq uint64, label packet.Label, value string) Entry {
	r, _ := packet.Record{Body: []byte(value), Origin: packet.Origin{Term: packet.Term{Count: 1, Nonce: 0x1122334455667788}, Seq: seq}}.WithLabel(label)
	r.Time = noon.Add(time.Duration(seq) * time.Millisecond)
	e, _ := NewEntry(packet.Entry{Record: r}, 0)
	return e
}

func TestATableAndItsViewsGiveBackExactlyWhatWasPut(t *testing.T) {
	pieces := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{`{"level":`, "\x00\x00\x00\x00", strings.Repeat("long ", longestModel/4)}))
	rapid.Check(t, func(t *rapid.T) {
		table, want := New(), map[string]Entry{}
		views := map[View]map[string]Entry{}
		for seq := range rapid.Uint64Range(1, 5*renewal).Draw(t, "updates") {
			label := packet.Label{Subject: rapid.StringMatching(`[ab]/[0-9]`).Draw(t, "subject"), Expires: time.Duration(seq%3) * time.Hour}
			if seq%7 == 6 {
				table.Delete(label.Subject)
				delete(want, label.Subject)
			} else {
				want[label.Subject] = entryOf(seq, label, strings.Join(rapid.SliceOfN(pieces, 0, 6).Draw(t, "value"), ""))
				table.Put(want[label.Subject])
			}
			views[table.Snapshot()] = maps.Clone(want)
		}
		for view, then := range views {
			if got := slices.Collect(view.After("")); len(got) != len(then) || slices.ContainsFunc(got, func(e Entry) bool { return e != then[e.Subject()] }) {
				t.Fatalf("a view has %q, not %q", got, then)
			}
		}
		weight, expiring := 0, 0
		for _, e := range want {
			weight, expiring = weight+e.Weight(), expiring+int(min(e.deadline(), 1))
		}
		if due := table.Due(noon.Add(3 * time.Hour)); table.Weight != weight || len(due) != expiring {
			t.Fatalf("it weighs %d and has %d due, not %d and %d", table.Weight, len(due), weight, expiring)
		}
	})
}

func TestValuesOfOneKindTakeUnderHalfTheirRoom(t *testing.T) {
	var ms models
	random, whole, kept := rand.New(rand.NewPCG(1, 1)), 0, 0
	ms.pack(entryOf(0, packet.Label{Subject: "gauges/test"}, "not typical"))
	for seq := range uint64(2000) {
		e := entryOf(seq, packet.Label{Subject: fmt.Sprint("gauges/", seq)}, fmt.Sprintf(
			`{"type":"Feature","id":"%d","geometry":{"type":"Point","coordinates":[%.5f,%.5f]},"properties":{"level":%.2f}}`, seq, 7+random.Float64(), 50+random.Float64(), 20*random.Float64()))
		whole, kept = whole+len(e), kept+len(ms.pack(e))
	}
	if t.Logf("%d bytes of %d", kept, whole); kept > whole/2 {
		t.Fail()
	}
}
