package wire

import (
	"bytes"
	"strings"
	"testing"

	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/wiretest"
)

func TestTheWireIsAsRecorded(t *testing.T) {
	whole, rare := sample(), sample().Pulse
	rare.Confirmed, rare.Failing, rare.Bulk, rare.Ease, rare.Narrowest, rare.Tablets, rare.Behind, rare.Patience = true, true, true, 7, 41, 800, 3, 1.5
	wiretest.Pin(t, wiretest.Samples{
		"frame":                 encode(whole),
		"frame of data":         encode(Frame{Want: WantLater, Data: []byte("packet")}),
		"ack":                   whole.Ack.append(nil),
		"pulse":                 (&Pulse{Stamp: 1000, Head: 300, Prefix: 290, Depth: 2, Young: true}).Append(nil),
		"pulse with everything": rare.Append(nil),
		"padding":               Pad(nil, 8),
		"head":                  AppendHead(nil, 5, wiretest.Unknown),
		"record":                AppendID(nil, 300, wiretest.Unknown),
		"observers":             []byte(Added("").WithObservers(Observers{IDs: []site.ID{4, 300}, Needed: []site.ID{300}})),
		"levels":                []byte(Added("").WithLevels(level.Range{Oldest: 2, Newest: 5})),
	})
}

func TestAddedFieldsCostNothingUntilTheyAreUsed(t *testing.T) {
	first := Added("").WithLevels(level.Range{Oldest: level.First, Newest: level.First}).WithNumber(9, 0)
	if head, id := AppendHead(nil, 127, first), AppendID(nil, 127, first); len(head) != 1 || len(id) != 1 {
		t.Errorf("a head is %x, and a member's number %x", head, id)
	}
}

func TestAKnownFieldIsFoundAmongUnknownOnes(t *testing.T) {
	for _, want := range []level.Range{{Oldest: 1, Newest: 1}, {Oldest: 1, Newest: 2}, {Oldest: level.Last, Newest: level.Last}} {
		if got := (Added(wiretest.Unknown).WithLevels(want) + wiretest.Unknown + "\x80").Levels(); got != want {
			t.Errorf("%v arrived as %v", want, got)
		}
	}
}

func TestWhatRelaysKeepHasABoundedLength(t *testing.T) {
	for size, fits := range map[int]bool{MaxAdded: true, MaxAdded + 1: false} {
		added, f := Added(strings.Repeat("x", size)), sample()
		f.Pulse.Added = added
		record := AppendID(nil, 0, added)
		r := NewReader(record)
		if r.ID(); r.OK() != fits || (new(Frame).Decode(encode(f)) == nil) != fits || fits && len(record) > 1+AddedRoom {
			t.Errorf("%d bytes of added fields", size)
		}
	}
}

func FuzzAddedFields(f *testing.F) {
	f.Add([]byte("\x05body"), wiretest.Unknown, uint32(7))
	f.Add(AppendHead(nil, 1, "\x08\x81\x01"), "\x08", uint32(site.MaxMembers))
	f.Add(AppendID(nil, 300, "\x0a\xff"), "", uint32(0))
	f.Fuzz(func(t *testing.T, message []byte, more string, id uint32) {
		Added(more).Levels()
		if kind, body := Open(message); body != nil {
			longer := Extend(message, Added(more))
			r := NewReader(longer)
			if again, added := r.Head(); again != kind || KindOf(longer) != kind || !strings.HasSuffix(string(added), more) || !bytes.Equal(r.Rest(), body) {
				t.Errorf("%x became %x", message, longer)
			}
		}
		r := NewReader(message)
		if id, added := r.ID(); id >= site.MaxMembers || len(added) > MaxAdded {
			t.Errorf("read %d and %x", id, added)
		}
		sent, fields := site.ID(id%site.MaxMembers), Added(more[:min(len(more), MaxAdded)])
		r = NewReader(AppendID(nil, sent, fields))
		if id, added := r.ID(); id != sent || added != fields || r.Len() > 0 {
			t.Errorf("%d and %x arrived as %d and %x", sent, fields, id, added)
		}
	})
}
