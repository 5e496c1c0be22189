package stretch

import (
	"math"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
)

var a, b = packet.Term{Count: 1}, packet.Term{Count: 2}

func TestStretchesJoinOnlyWithinABranch(t *testing.T) {
	set := Join([]Stretch{{b, 0, 5}, {a, 7, 9}, {a, 0, 3}, {a, 3, 5}, {a, 1, 2}})
	if !slices.Equal(set, Set{{a, 0, 5}, {a, 7, 9}, {b, 0, 5}}) || set.Count() != 12 || set.Reach(a, 4) != 5 || set.Reach(a, 6) != 6 {
		t.Fatal(set)
	}
}

func TestAShortMessageCarriesTheLongestStretches(t *testing.T) {
	set := Set{{a, 0, 1}, {a, 5, 50}, {b, 0, 9}}
	if got := Decode(set.Encode(2*Size + 1)); !slices.Equal(got, set[1:]) {
		t.Fatal(got)
	}
}

func TestImpossibleStretchesAreLeftOut(t *testing.T) {
	if got := Decode(append(Set{{a, 9, 3}, {a, 0, math.MaxUint64}}.Encode(100), 1)); len(got) > 0 {
		t.Fatal(got)
	}
}

func TestSetsAddAndSubtractWithoutChangingEachOther(t *testing.T) {
	set, other := Set{{a, 0, 10}, {b, 0, 10}}, Set{{a, 2, 4}, {a, 6, 20}}
	if got := set.Minus(other); !slices.Equal(got, Set{{a, 0, 2}, {a, 4, 6}, {b, 0, 10}}) {
		t.Error(got)
	}
	if got := set.Within(other); !slices.Equal(got, Set{{a, 2, 4}, {a, 6, 10}}) {
		t.Error(got)
	}
	if got := other.With(Stretch{a, 4, 6}).With(Stretch{b, 3, 3}); !slices.Equal(got, Set{{a, 2, 20}}) || other.Covers(Stretch{a, 3, 7}) {
		t.Error(got, other)
	}
}
