package speed

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidecast/internal/testkit/meshtest"
)

// BenchmarkWear reports what 300 updates a second for 20 s write to disk: bytes for each byte of the
// stream, as the kernel charges them to a process, and the log's growth. Every tablet is the post's neighbour.
func BenchmarkWear(b *testing.B) {
	for _, size := range []int{1024, 100} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			all := span{b, startMesh(b, 0), 1, b.N * 6000, size}
			before := all.written()
			b.ResetTimer()
			all.carryFrom(all.evenly(300))
			all.report()
			after, stream := all.written(), float64(all.count()*size)
			b.ReportMetric((after[0]-before[0])/stream, "post-B/B")
			b.ReportMetric((after[1]-before[1])/stream, "neighbour-B/B")
			status, err := all.client(0).Status(b.Context())
			all.must(err)
			b.ReportMetric(float64(status.LogBytes)/1e9*24/b.Elapsed().Hours(), "log-GB/day")
		})
	}
}

// evenly yields the span's updates at that many a second.
func (s span) evenly(rate time.Duration) <-chan []byte {
	bodies := make(chan []byte)
	go func() {
		defer close(bodies)
		for i, start := s.first, time.Now(); i <= s.last; i++ {
			time.Sleep(time.Until(start.Add(time.Duration(i-s.first) * time.Second / rate)))
			bodies <- meshtest.Body(i, s.size)
		}
	}()
	return bodies
}

func (s span) written() (bytes []float64) {
	for _, p := range s.processes {
		process, err := procfs.NewProc(p.pid)
		s.must(err)
		counts, err := process.IO()
		s.must(err)
		bytes = append(bytes, float64(counts.WriteBytes))
	}
	return bytes
}

// BenchmarkWaiters totals what programs get that each POST an update and wait for its answer.
func BenchmarkWaiters(b *testing.B) {
	for _, programs := range []int{1, 2, 3, 8, 64} {
		b.Run(fmt.Sprint("programs=", programs), func(b *testing.B) {
			address := "http://" + startMesh(b, 0).processes[0].HTTP + "/v1/updates"
			web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: programs}}
			defer web.CloseIdleConnections()
			var accepted atomic.Int64
			var running sync.WaitGroup
			b.ResetTimer()
			end := time.Now().Add(time.Duration(b.N) * 4 * time.Second)
			for range programs {
				running.Go(func() {
					for time.Now().Before(end) {
						answer, err := web.Post(address, "text/plain", strings.NewReader(strings.Repeat("x", 1024)))
						if err != nil {
							b.Error(err)
							return
						}
						text, _ := io.ReadAll(answer.Body)
						if _ = answer.Body.Close(); answer.StatusCode != http.StatusOK {
							b.Errorf("%s %s", answer.Status, text)
							return
						}
						accepted.Add(1)
					}
				})
			}
			running.Wait()
			b.ReportMetric(float64(accepted.Load())/b.Elapsed().Seconds(), "updates/s")
		})
	}
}
