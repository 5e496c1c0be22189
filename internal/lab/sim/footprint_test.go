package sim

import (
	"reflect"
	"slices"
	"testing"
)

// outside are the packages of what a node is given: its machine, its disk's contents and the air.
var outside = []string{"tidecast/internal/lab/sim", "tidecast/internal/base/vfs", "tidecast/internal/lab/air"}

// footprint is the bytes that a node's protocol core holds on to. The heap's size would not do, since
// the disks, the records and other tests share it. Only what closures capture is missed.
func footprint(run *Sim, node int) int {
	return reach(reflect.ValueOf(run.hosts[node].node), map[uintptr]bool{})
}

// reach is the bytes that v points to, directly or not.
func reach(v reflect.Value, seen map[uintptr]bool) (size int) {
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() || seen[v.Pointer()] || slices.Contains(outside, v.Type().Elem().PkgPath()) {
			return 0
		}
		seen[v.Pointer()] = true
		return int(v.Type().Elem().Size()) + reach(v.Elem(), seen)
	case reflect.Interface:
		return reach(v.Elem(), seen)
	case reflect.String:
		return v.Len()
	case reflect.Struct:
		for _, field := range v.Fields() {
			size += reach(field, seen)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			size += int(key.Type().Size()+value.Type().Size()) + reach(key, seen) + reach(value, seen)
		}
	case reflect.Slice:
		size = v.Cap() * int(v.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			size += reach(v.Index(i), seen)
		}
	}
	return size
}

func TestReachCountsWhatIsHeldAndNotTheMachine(t *testing.T) {
	held := map[uint64]any{1: [][]byte{make([]byte, 10, 1000)}, 2: &host{}}
	held[3] = &held
	if got := reach(reflect.ValueOf(&held), map[uintptr]bool{}); got < 1000 || got > 1200 {
		t.Errorf("%d bytes, want 1,000 and a few headers", got)
	}
}
