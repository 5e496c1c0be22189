package admit

import "time"

// Rate is a running count a second, averaged over about a second.
type Rate struct{ count, value float64 }

// Add counts events.
func (r *Rate) Add(events float64) { r.count += events }

// Update folds in the events of the time that has elapsed, and returns the rate.
func (r *Rate) Update(elapsed time.Duration) float64 {
	r.value = (r.value + r.count) / (1 + elapsed.Seconds())
	if r.count = 0; r.value < 0.01 {
		r.value = 0
	}
	return r.value
}

// Smooth moves a value towards a sample that stands for dt. It forgets over memory, in the same unit.
func Smooth(value *float64, sample, dt, memory float64) {
	*value += (sample - *value) * dt / (dt + memory)
}
