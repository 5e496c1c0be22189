//go:build !linux || portable

package alarm

import "time"

// Alarm is the runtime's timer, on systems with nothing better.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	a := &Alarm{timer: time.NewTimer(time.Hour), closed: make(chan struct{})}
	a.timer.Stop()
	return a, nil
}

// Set replaces the time until the alarm rings.
func (a *Alarm) Set(wait time.Duration) { a.timer.Reset(wait) }

// Serve calls ring at once and then at each expiry, until Close.
func (a *Alarm) Serve(ring func()) {
	for {
		ring()
		select {
		case <-a.timer.C:
		case <-a.closed:
			return
		}
	}
}

// Close ends Serve.
func (a *Alarm) Close() error {
	close(a.closed)
	return nil
}
