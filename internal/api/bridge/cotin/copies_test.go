package cotin

import (
	"slices"
	"testing"
	"time"
)

func TestADatagramThatComesOverTwoInterfacesCountsOnce(t *testing.T) {
	var g groupCopies
	var got []bool
	for i, network := range []int{1, 2, 2, 1, 1} {
		got = append(got, g.isFirst(time.Unix(int64(i), 0), []byte("event"), network))
	}
	if !slices.Equal(got, []bool{true, false, true, false, true}) {
		t.Errorf("of three sendings, these were taken: %v", got)
	}
}
