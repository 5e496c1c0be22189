package speed

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// BenchmarkCost reports what nodes use while updates of 1 KB flow at 300 a second for 30 s. Every
// tablet holds four links, feeds a reader over HTTP and, as the post's neighbour, syncs promptly.
func BenchmarkCost(b *testing.B) {
	all := span{b, loaded(b, startMesh(b, 0)), 1, b.N * 9000, 1024}
	before := all.usage()
	b.ResetTimer()
	all.carryFrom(all.evenly(300))
	all.report()
	all.reportUsage(before)
}

// BenchmarkIdle reports what nodes use in 20 s with nothing to carry, once the mesh has settled.
func BenchmarkIdle(b *testing.B) {
	all := span{b, startMesh(b, 0), 1, 100, 1024}
	all.carry()
	time.Sleep(10 * time.Second)
	before := all.usage()
	b.ResetTimer()
	time.Sleep(time.Duration(b.N) * 20 * time.Second)
	b.StopTimer()
	all.reportUsage(before)
}

// use is what a node has taken so far. A wake-up is any of its threads getting a core after sleeping.
type use struct{ cpuSeconds, wakeUps, peakMegabytes float64 }

func (s span) reportUsage(before []use) {
	var cpu, wakeUps, megabytes []float64
	for i, after := range s.usage() {
		cpu = append(cpu, 100*(after.cpuSeconds-before[i].cpuSeconds)/s.Elapsed().Seconds())
		wakeUps = append(wakeUps, (after.wakeUps-before[i].wakeUps)/s.Elapsed().Seconds())
		megabytes = append(megabytes, after.peakMegabytes)
	}
	for unit, byNode := range map[string][]float64{"%core": cpu, "wakeups/s": wakeUps, "MB": megabytes} {
		s.ReportMetric(byNode[0], "post-"+unit)
		s.ReportMetric(slices.Max(byNode[1:]), "worst-tablet-"+unit)
	}
	s.ReportMetric(slices.Min(cpu[1:]), "best-tablet-%core")
}

func (s span) usage() (byNode []use) {
	for _, p := range s.processes {
		threads, err := procfs.AllThreads(p.pid)
		s.must(err)
		var u use
		for _, thread := range threads {
			stat, err := thread.Schedstat()
			s.must(err)
			status, err := thread.NewStatus()
			s.must(err)
			u = use{u.cpuSeconds + float64(stat.RunningNanoseconds)/1e9, u.wakeUps + float64(status.VoluntaryCtxtSwitches), float64(status.VmHWM) / 1e6}
		}
		byNode = append(byNode, u)
	}
	return byNode
}
