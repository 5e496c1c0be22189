package alarm

import (
	"testing"
	"time"
)

func serve(t testing.TB, ring func(*Alarm)) *Alarm {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		a.Serve(func() { ring(a) })
	}()
	t.Cleanup(func() {
		if err := a.Close(); err != nil {
			t.Error(err)
		}
		<-served
	})
	return a
}

func TestRingsForEverySettingAndNeverEarly(t *testing.T) {
	rings := make(chan struct{}, 1)
	a := serve(t, func(*Alarm) { rings <- struct{}{} })
	<-rings
	for _, wait := range []time.Duration{-time.Second, 0, 0, time.Microsecond, 5 * time.Millisecond, 0} {
		start := time.Now()
		a.Set(time.Hour)
		a.Set(wait)
		if <-rings; time.Since(start) < wait {
			t.Errorf("rang after %v, before %v", time.Since(start), wait)
		}
	}
}

// BenchmarkLateness paces like a link of 400 frames a second. Compare with -tags portable.
func BenchmarkLateness(b *testing.B) {
	const gap = 2500 * time.Microsecond
	var due time.Time
	var late time.Duration
	left, done := b.N, make(chan struct{})
	serve(b, func(a *Alarm) {
		if !due.IsZero() {
			late += time.Since(due)
		}
		if left--; left < 0 {
			close(done)
			return
		}
		due = time.Now().Add(gap)
		a.Set(gap)
	})
	<-done
	b.ReportMetric(float64(late.Microseconds())/float64(b.N), "µs-late/ring")
}
