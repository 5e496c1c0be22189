package speed

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

var (
	costRate = flag.Int("cost-rate", 300, "updates a second in Cost and Relay")
	costTime = flag.Int("cost-seconds", 30, "how long they flow")
)

// BenchmarkCost reports what nodes use while updates of 1 KB flow evenly. Every
// tablet holds four links, feeds a reader over HTTP and, as the post's neighbour, syncs promptly.
func BenchmarkCost(b *testing.B) {
	all := span{b, loaded(b, startMesh(b, 0)), 1, b.N * *costRate * *costTime, 1024}
	before := all.usage()
	b.ResetTimer()
	all.carryFrom(all.evenly(time.Duration(*costRate)))
	all.report()
	all.reportUsage(before)
}

// BenchmarkRelay reports what an update of 1 KB, which is about a packet, costs each kind of node in a chain with no readers.
func BenchmarkRelay(b *testing.B) {
	for _, load := range []struct {
		name   string
		count  int
		bodies func(span) <-chan []byte
	}{
		{"evenly", *costRate * *costTime, func(s span) <-chan []byte { return s.evenly(time.Duration(*costRate)) }},
		{"flat-out", 300_000, span.bodies},
	} {
		b.Run(load.name, func(b *testing.B) {
			all := span{b, loaded(b, startChain(b)), 1, b.N * load.count, 1024}
			before := all.usage()
			b.ResetTimer()
			all.publish(b, load.bodies(all))
			all.report()
			after := all.usage()
			for role, i := range map[string]int{"post": 0, "witness": 2, "relay": 3} {
				b.ReportMetric(1e6*(after[i].cpuSeconds-before[i].cpuSeconds)/float64(all.count()), role+"-µs")
				b.ReportMetric((after[i].wakeUps-before[i].wakeUps)/b.Elapsed().Seconds(), role+"-wakeups/s")
			}
			all.readAt(meshSize - 1)
		})
	}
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
