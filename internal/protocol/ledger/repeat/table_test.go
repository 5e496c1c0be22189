package repeat

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"tidecast/internal/base/packet"
)

func TestTableAgreesWithTheWholeLog(t *testing.T) {
	type name struct {
		publisher byte
		counter   uint64
	}
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(1, 40).Draw(t, "limit")
		table, log := New(limit), map[name]uint64{}
		var next [4]uint64
		// since is the first update of a publisher that the table has known without a break.
		var since [4]uint64
		updates := rapid.Uint64Max(100).Draw(t, "updates")
		for seq := uint64(1); seq <= updates; seq++ {
			p := rapid.ByteMax(3).Draw(t, "publisher")
			if highest, _ := table.Latest(packet.Publisher{p}); highest == 0 {
				since[p] = seq
			}
			next[p] += rapid.SampledFrom([]uint64{1, 1, 1, 3}).Draw(t, "step")
			table.Add(seq, packet.Record{Publisher: packet.Publisher{p}, Counter: next[p]})
			log[name{p, next[p]}] = seq
			if rapid.Bool().Draw(t, "restart") {
				var err error
				if table, err = Load(limit, table.Append(nil)); err != nil {
					t.Fatal(err)
				}
			}
		}
		for p := range byte(4) {
			highest, _ := table.Latest(packet.Publisher{p})
			for counter := range next[p] + 2 {
				want := log[name{p, counter}]
				seq, held := table.Find(packet.Publisher{p}, counter)
				recent, known := want > 0 && updates-want < uint64(limit), highest > 0 && want >= since[p]
				if held && want == 0 || seq != 0 && seq != want || recent && seq != want || known && !held {
					t.Fatalf("publisher %d counter %d: %d, %v; the log has %d", p, counter, seq, held, want)
				}
			}
		}
		if len(table.runs) > limit || len(table.publishers) > limit {
			t.Fatalf("%d runs of %d publishers", len(table.runs), len(table.publishers))
		}
	})
}

func FuzzLoad(f *testing.F) {
	table := New(2)
	for seq := range uint64(6) {
		table.Add(seq+1, packet.Record{Publisher: packet.Publisher{byte(seq % 2)}, Counter: seq/2 + 1})
	}
	f.Add(table.Append(nil))
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		table, err := Load(2, checkpoint)
		if err != nil {
			return
		}
		table.Find(packet.Publisher{}, 1)
		if _, err := Load(2, table.Append(nil)); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkFullCheckpoint has a new publisher for each update, as curl makes.
func BenchmarkFullCheckpoint(b *testing.B) {
	table := New(MaxRuns)
	for seq := range uint64(2 * MaxRuns) {
		var id packet.Publisher
		binary.BigEndian.PutUint64(id[:], seq)
		table.Add(seq+1, packet.Record{Publisher: id, Counter: 1})
	}
	checkpoint := table.Append(nil)
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(table.Append(nil))), "bytes")
		}
	})
	b.Run("load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := Load(MaxRuns, checkpoint); err != nil {
				b.Fatal(err)
			}
		}
	})
}
