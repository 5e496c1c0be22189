package election

import "testing"

func TestTenuresNeverWrap(t *testing.T) {
	takeovers := 0
	for count := uint32(1); count < lastCount; count, takeovers = tenureEnd(count)+1, takeovers+1 {
		if tenureEnd(count) < count {
			t.Fatalf("the tenure of %d ends at %d", count, tenureEnd(count))
		}
	}
	if takeovers < 298_000 {
		t.Errorf("only %d takeovers", takeovers)
	}
}
