package bridge

import (
	"context"
	"sync"
	"time"
)

// windDownTime is how long a bridge that is stopping reads on from senders that do not stop.
const windDownTime = 3 * time.Second

// windDown lets a socket's reader go on after a stop until the socket is quiet. What the system has
// taken in looks delivered to its sender, and a fixed time would not do to read it on a busy machine.
type windDown struct {
	*Bridge
	setDeadline func(time.Time) error
	quiet       time.Duration
	forget      func() bool

	mu      sync.Mutex
	last    time.Time // for any read; zero until the stop
	cutting bool
}

func (b *Bridge) windDown(stop context.Context, setDeadline func(time.Time) error, quiet time.Duration) *windDown {
	w := &windDown{Bridge: b, setDeadline: setDeadline, quiet: quiet}
	w.forget = context.AfterFunc(stop, func() {
		w.mu.Lock()
		w.last = time.Now().Add(windDownTime)
		w.mu.Unlock()
		w.extend()
	})
	return w
}

// extend comes before each read.
func (w *windDown) extend() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); !w.last.IsZero() {
		deadline := now.Add(w.quiet)
		if w.cutting = now.After(w.last); w.cutting {
			deadline = w.last
		}
		_ = w.setDeadline(deadline) // the read fails too
	}
}

// end comes after the last.
func (w *windDown) end() {
	w.forget()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cutting {
		w.say("stopped while senders were still sending: what they send from now on is lost")
	}
}
