package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"tidecast"
)

// spareTheStateFromDoubling has the heap grow between collections by less than what is live apart from the node's state. Go's default
// would keep as much garbage again as the state takes, though that is next to free to collect: it has hardly any pointers.
func spareTheStateFromDoubling(node *tidecast.Node) {
	const usualPercent, leastPercent = 100, 8
	state, err := node.StateBytes()
	if err != nil || os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	rest := max(1-float64(state)/float64(live[0].Value.Uint64()+1), 0)
	debug.SetGCPercent(max(leastPercent, int(usualPercent*rest*rest)))
	runtime.AddCleanup(new(*int), spareTheStateFromDoubling, node) // after the next collection
}
