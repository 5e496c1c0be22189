package warm

import (
	"reflect"
	"slices"
	"testing"
)

type chain struct {
	next, other any
	short, log  []uint64
	long        [1024]uint64
	at          uint64
	_           [1024]uint64
	unused      [16]uint64
}

func TestAFootprintHasWhatItsPlanNames(t *testing.T) {
	a, b, c := &chain{short: make([]uint64, 3), log: make([]uint64, 0, 1000)}, &chain{short: make([]uint64, 1000)}, new(chain)
	a.next, b.next, a.other = b, a, c
	plan := Plan{Fields: map[string]string{"warm.chain": "* -unused next> short> log@ long@at/2 gone", "warm.gone": "*"}}
	f := plan.Survey(a, Footprint{})
	a.at, a.log = 2*(1024+500), a.log[:700]
	f.Aim()
	for i, c := range []struct {
		place any
		want  bool
	}{
		{&a.next, true}, {&a.short[2], true}, {&b.next, true}, {&a.long[500], true}, {&a.log[:701][700], true},
		{&c.next, false}, {&a.long[100], false}, {&b.short[500], false}, {&a.unused[8], false}, {&a.log[300], false},
	} {
		line := f.lineOf(reflect.ValueOf(c.place).Pointer())
		if slices.ContainsFunc(f.batches, func(lines batch) bool { return slices.Contains(lines[:], line) }) != c.want {
			t.Errorf("having place %d should be %v", i, c.want)
		}
	}
	if stale := plan.Stale(); !slices.Equal(stale, []string{"warm.gone", "warm.chain.gone"}) {
		t.Errorf("%q are called stale", stale)
	}
	fetching, batches := f.Begin(), 0
	for fetching.Some() {
		batches++
	}
	if batches != len(f.batches) {
		t.Errorf("it fetched %d of %d batches", batches, len(f.batches))
	}
}
