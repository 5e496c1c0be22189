package speed

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs/blockdevice"

	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/programtest"
)

var loopDevices = flag.Bool("loop-devices", false, "let BenchmarkWear mount loop devices, which needs root; run it under `unshare -m`")

// BenchmarkWear reports what 300 updates a second for 40 s cost a disk: device bytes for each byte of
// the stream, and the log's growth. Each node has a journalled ext4 of its own, since the journal is
// most of the cost and no process is charged for it. Nodes 1 and 2 are the post's neighbours.
func BenchmarkWear(b *testing.B) {
	if !*loopDevices {
		b.Skip("it needs -loop-devices")
	}
	for _, size := range []int{1024, 100} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			m := loaded(b, &mesh{binary: programtest.Build(b)})
			var devices []string
			for i, node := range meshtest.New(b, meshSize).Nodes {
				dir, device := onOwnDevice(b, node.Config.Dir)
				peers := mesh{binary: m.binary, processes: m.processes}
				if i > 2 {
					peers.processes = m.processes[1:]
				}
				m.processes, devices = append(m.processes, peers.startProcess(b, dir)), append(devices, device)
			}
			// The links and the log are made meanwhile.
			start := span{b, m, 1, 1500, size}
			start.carryFrom(start.evenly(300))
			all := span{b, m, start.last + 1, start.last + b.N*12000, size}
			before, logBefore := all.written(devices), all.logBytes()
			b.ResetTimer()
			all.carryFrom(all.evenly(300))
			all.report()
			after, stream := all.written(devices), float64(all.count()*size)
			for node, name := range map[int]string{0: "post", 1: "neighbour", 3: "other"} {
				b.ReportMetric((after[node]-before[node])/stream, name+"-B/B")
			}
			b.ReportMetric((all.logBytes()-logBefore)/1e9*24/b.Elapsed().Hours(), "log-GB/day")
		})
	}
}

// onOwnDevice copies a node's folder to a new file system.
func onOwnDevice(b *testing.B, from string) (dir, device string) {
	run := func(name string, args ...string) string {
		output, err := exec.Command(name, args...).CombinedOutput()
		if err != nil {
			b.Fatalf("%s: %v\n%s", name, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	image, mount := filepath.Join(b.TempDir(), "image"), b.TempDir()
	run("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, "4G")
	run("mount", "-o", "loop", image, mount)
	b.Cleanup(func() { run("umount", mount) })
	run("cp", "-a", from, mount)
	return filepath.Join(mount, filepath.Base(from)), filepath.Base(run("findmnt", "-no", "SOURCE", mount))
}

// evenly yields the span's updates at that many a second.
func (s span) evenly(rate time.Duration) <-chan []byte {
	bodies := make(chan []byte)
	go func() {
		defer close(bodies)
		for i, start := s.first, time.Now(); i <= s.last; i++ {
			time.Sleep(time.Until(start.Add(time.Duration(i-s.first) * time.Second / rate)))
			bodies <- s.body(i, s.size)
		}
	}()
	return bodies
}

func (s span) written(devices []string) (bytes []float64) {
	system, err := blockdevice.NewDefaultFS()
	s.must(err)
	for _, device := range devices {
		counts, _, err := system.SysBlockDeviceStat(device)
		s.must(err)
		bytes = append(bytes, float64(counts.WriteSectors)*512)
	}
	return bytes
}

func (s span) logBytes() float64 {
	status, err := s.client(0).Status(s.Context())
	s.must(err)
	return float64(status.LogBytes)
}
