package wire

import (
	"reflect"
	"slices"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/wiretest"
)

func TestTheMostObserversLeaveAPulseRoomForItsLease(t *testing.T) {
	const lease = 4
	most := Observers{Needed: []site.ID{site.MaxMembers - 2}}
	for i := range site.ID(site.MaxObservers) {
		most.IDs = append(most.IDs, site.MaxMembers-1-i)
	}
	added := Added("").WithObservers(most)
	if got := (wiretest.Unknown + added).Observers(); len(added)+lease > MaxAdded || !reflect.DeepEqual(got, most) || len(got.Excused()) != site.MaxObservers-1 {
		t.Errorf("%d bytes arrived as %v", len(added), got)
	}
	if none := Added("").WithObservers(Observers{}); none != "" {
		t.Errorf("no observers take %x", none)
	}
}

func FuzzObservers(f *testing.F) {
	f.Add(string(Added("").WithObservers(Observers{IDs: []site.ID{4, 300}, Needed: []site.ID{300}})))
	f.Add("\x1a\x02\x08\xff")
	f.Add("\x1a\x05\xff\xff\xff\xff\x0f")
	f.Fuzz(func(t *testing.T, added string) {
		o := Added(added).Observers()
		again := Added("").WithObservers(o).Observers()
		if len(o.IDs) > site.MaxObservers || !slices.Equal(again.IDs, o.IDs) || !slices.Equal(again.Excused(), o.Excused()) {
			t.Errorf("%v became %v", o, again)
		}
	})
}
