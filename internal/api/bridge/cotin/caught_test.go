package cotin

import "testing"

func TestOnlyWhatWasSavedLastIsLeftOutOfACatch(t *testing.T) {
	const alarm, end, marker = 1, 2, 3
	for _, c := range []struct {
		saved, caught []uint64
		want          int
	}{
		{nil, []uint64{alarm}, 0},
		{[]uint64{marker, alarm, end}, []uint64{alarm, end, marker}, 2},
		{[]uint64{alarm, end}, []uint64{alarm}, 0},
		{[]uint64{marker}, []uint64{alarm, marker}, 0},
	} {
		if got := overlap(c.saved, c.caught); got != c.want {
			t.Errorf("%+v: it leaves out %d", c, got)
		}
	}
}
