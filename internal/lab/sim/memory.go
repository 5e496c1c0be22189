package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// Go's default keeps as much garbage as there is live data. A small run would collect all the time, and a large one need twice its size.
	leastGarbage, mostGarbage = 128 << 20, 3 << 30
	leastGarbagePercent       = 20
	// bytesPerNode is about what a run's heap grows to.
	bytesPerNode = 2 << 20
)

// heap is the process's, which all its runs share.
var heap struct {
	sync.Mutex
	prepared int64 // bytes
}

// prepareHeap readies the runtime for a run of that many nodes.
func prepareHeap(nodes int) {
	heap.Lock()
	defer heap.Unlock()
	first := heap.prepared == 0
	if bytes := leastGarbage + int64(nodes)*bytesPerNode; bytes > 2*heap.prepared {
		heap.prepared = bytes
		preferHugePages(bytes)
	}
	if first && os.Getenv("GOGC") == "" {
		paceCollector(struct{}{})
	}
}

func paceCollector(struct{}) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	const leastHeap = 4 << 20 // the runtime's, which it also scales by the percentage
	live := max(sample[0].Value.Uint64(), leastHeap)
	debug.SetGCPercent(max(int(100*min(max(live, leastGarbage), mostGarbage)/live), leastGarbagePercent))
	runtime.AddCleanup(new(*int), paceCollector, struct{}{}) // after the next collection
}
