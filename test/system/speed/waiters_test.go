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
)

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
