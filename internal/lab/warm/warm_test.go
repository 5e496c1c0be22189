package warm

import (
	"reflect"
	"slices"
	"testing"
)

type ring struct {
	next  any
	short []uint64
	long  [1000]uint64
}

func TestAFootprintHasWhatIsNearAndShort(t *testing.T) {
	a, b, c := &ring{short: make([]uint64, 3)}, &ring{short: make([]uint64, 1000)}, new(ring)
	a.next, b.next, c.next = b, c, a
	var survey Survey
	for _, depth := range []int{1000, 1} {
		survey.Add(a, depth)
		f := survey.Take(nil)
		for place, want := range map[any]bool{
			&a.next: true, &a.short[2]: true, &b.next: true, &c.next: depth > 1, &a.long[500]: false, &b.short[500]: false,
		} {
			at := reflect.ValueOf(place).Pointer()
			if slices.ContainsFunc(f, func(lines [freeLines]uintptr) bool { return slices.Contains(lines[:], at-at%lineBytes) }) != want {
				t.Errorf("at depth %d, having a %T should be %v", depth, place, want)
			}
		}
		if rest := f.FetchSome(); len(rest) > 0 {
			t.Errorf("%d batches of so few lines are left", len(rest))
		}
	}
}
