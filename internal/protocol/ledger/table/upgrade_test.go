package table

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

// reportOf ranks the higher for a higher run.
func reportOf(run uint32, earlier packet.Runs, size int) Entry {
	label := packet.Label{Subject: "crews/a/at", Sender: "a", Rank: packet.Rank{Tick: packet.Tick{Run: run}, Earlier: earlier}}
	record, _ := packet.Record{Origin: packet.Origin{Seq: uint64(run)}, Body: make([]byte, size)}.WithLabel(label)
	e, _ := NewEntry(packet.Entry{Record: record}, 0)
	return e
}

func TestRivalsStayWithinAPage(t *testing.T) {
	for _, size := range []int{0, 5000, packet.MaxValue} {
		held := reportOf(1, "", size)
		for run := range uint32(100) {
			if held = Merge(held, reportOf(run+2, "", size)); len(held) > longestEntry || len(held.rivals()) > mostRivals+1 || held.Rank().Run != run+2 {
				t.Fatalf("it has %d bytes and %d rivals, with %+v", len(held), len(held.rivals()), held.Rank())
			}
		}
	}
}

func TestAWatcherHearsNothingOfARival(t *testing.T) {
	table, held := New(), reportOf(2, "", 1)
	table.Put(held)
	view, _ := table.Since(nil, "")
	table.Put(Merge(held, reportOf(1, "", 1)))
	_, news := table.Since(view, "")
	for subject := range news {
		t.Errorf("it got %s again", subject)
	}
}

func FuzzFromPage(f *testing.F) {
	first, second := reportOf(1, "\x00\x00\x00\x02", 1), reportOf(2, "\x00\x00\x00\x01", 1)
	f.Add(Merge(first, second).Paged().Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if held, ok := FromPage(packet.Entry{Record: packet.Record{Labelled: true, Body: body}}); ok && held.IsReport() && held.Subject() == first.Subject() {
			merged := Merge(held, first)
			if again, _ := FromPage(merged.Paged()); again != merged || merged.Subject() != first.Subject() {
				t.Errorf("%q came back as %q", merged, again)
			}
		}
	})
}

func TestAClockOverrulesNeitherAProofNorADatedRank(t *testing.T) {
	for _, undated := range []bool{false, true} {
		label := packet.Label{Subject: "crews/a/at", Sender: "a", Sent: time.Unix(1e9, 0), Rank: packet.Rank{Tick: packet.Tick{Run: 1}, Undated: undated}}
		record, _ := packet.Record{Origin: packet.Origin{Seq: 3}}.WithLabel(label)
		late, _ := NewEntry(packet.Entry{Record: record}, 0)
		for _, proof := range []packet.Runs{"", "\x00\x00\x00\x01"} {
			if got := Merge(reportOf(2, proof, 1), late).Rank(); (got.Run == 1) != (undated && proof == "") {
				t.Errorf("undated is %v, the proof is %q, and the value has %+v", undated, proof, got)
			}
		}
	}
}
