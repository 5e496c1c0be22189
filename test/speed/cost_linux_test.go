package speed

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidecast/internal/testkit/meshtest"
)

// BenchmarkCost reports what nodes use while updates of 1 KB flow at 300 a second for 30 s. Every
// tablet holds four links, feeds a reader over HTTP and, as the post's neighbour, syncs promptly.
func BenchmarkCost(b *testing.B) {
	const gap = time.Second / 300
	all := span{b, startMesh(b, 0), 1, b.N * 9000, 1024}
	cpuBefore, _ := all.usage()
	bodies := make(chan []byte)
	b.ResetTimer()
	go func() {
		defer close(bodies)
		for i, start := 1, time.Now(); i <= all.last; i++ {
			time.Sleep(time.Until(start.Add(time.Duration(i) * gap)))
			bodies <- meshtest.Body(i, all.size)
		}
	}()
	all.carryFrom(bodies)
	all.report()

	cpu, megabytes := all.usage()
	for i := range cpu {
		cpu[i] = 100 * (cpu[i] - cpuBefore[i]) / b.Elapsed().Seconds()
	}
	b.ReportMetric(cpu[0], "post-%core")
	b.ReportMetric(megabytes[0], "post-MB")
	b.ReportMetric(slices.Max(cpu[1:]), "worst-tablet-%core")
	b.ReportMetric(slices.Max(megabytes[1:]), "worst-tablet-MB")
}

// usage is each node's CPU seconds, and its peak resident memory.
func (s span) usage() (cpu, megabytes []float64) {
	for _, p := range s.processes {
		process, err := procfs.NewProc(p.pid)
		s.must(err)
		stat, err := process.Stat()
		s.must(err)
		status, err := process.NewStatus()
		s.must(err)
		cpu, megabytes = append(cpu, stat.CPUTime()), append(megabytes, float64(status.VmHWM)/1e6)
	}
	return cpu, megabytes
}
