package sim

import (
	"reflect"
	"testing"
)

func TestFetchingAheadChangesNoRecord(t *testing.T) {
	t.Parallel()
	const site = "seed: 2, duration: 4s, nodes: 50, layout: {kind: spread}, load: [{pps: 10}]"
	ahead, plain := start(t, site, Options{Workers: 2, StandIn: true}), start(t, site, Options{Workers: 1, StandIn: true})
	plain.crew.fetchesAhead = false
	if !reflect.DeepEqual(finish(t, ahead), finish(t, plain)) {
		t.Error("the runs differ")
	}
	if ahead.hosts[1].footprint.IsEmpty() || !plain.hosts[1].footprint.IsEmpty() {
		t.Error("just one of the runs was to fetch ahead")
	}
	if stale := busy.Stale(); len(stale) > 0 {
		t.Errorf("busy.go names %q, which no node has", stale)
	}
}
