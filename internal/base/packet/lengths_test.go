package packet

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// lengthsAfter packs some updates, and returns the lengths of the packets that one more then takes by itself.
func lengthsAfter(earlier []Record, update Record) (lengths []int) {
	p, n := NewPacker(Capacity, testTerm), uint64(0)
	for _, r := range append(slices.Clone(earlier), update) {
		lengths = nil
		for packed, whole := 0, false; !whole; n++ {
			p.Start(n, 0)
			var taken int
			taken, whole = p.Add(r, packed, true)
			packed, lengths = packed+taken, append(lengths, len(p.Append(nil)))
		}
	}
	return lengths
}

func TestNoUpdatesLengthDependsOnAnothersBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var earlier []Record
		for i := range rapid.Uint64Range(1, 20).Draw(t, "updates") {
			earlier = append(earlier, Record{Publisher: Publisher{byte(random.IntN(2))}, Counter: i + 1, Body: drawBody(random)})
		}
		guess := Record{Counter: 100, Body: earlier[random.IntN(len(earlier))].Body}
		if after, alone := lengthsAfter(earlier, guess), lengthsAfter(nil, guess); !slices.Equal(after, alone) {
			t.Fatalf("it takes %v bytes after the others, and %v alone", after, alone)
		}
	})
}

func TestNoPagesLengthShowsWhatItsEntriesShare(t *testing.T) {
	code := func(seed int) []byte {
		return fmt.Appendf(nil, "%x", noise(rand.New(rand.NewPCG(uint64(seed), 0)), 100))
	}
	length := func(label Label, values ...[]byte) (total int) {
		page := Page{Last: true}
		for _, value := range values {
			r, _ := Record{Body: value}.WithLabel(label)
			page.Entries = append(page.Entries, Entry{Record: r})
		}
		packets, _ := packPage(together(), 0, page, true)
		for _, raw := range packets {
			p, _ := Parse(raw)
			total += len(p.records)
		}
		return total
	}
	door, crew := Label{Subject: "door"}, Label{Subject: "crews/boat", Sender: "boat"}
	if same, mixed := length(door, code(1), code(1))+length(door, code(2), code(2)), 2*length(door, code(1), code(2)); same != mixed {
		t.Errorf("pages of like entries take %d bytes, and of the same entries mixed %d", same, mixed)
	}
	if right, wrong := length(crew, bytes.Repeat(code(1), 2)), length(crew, append(code(1), code(2)...)); right != wrong {
		t.Errorf("a report takes %d bytes with a rival that repeats it, and %d with another", right, wrong)
	}
}
