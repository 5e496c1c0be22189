package cotnet

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"tidecast/internal/api/bridge"
)

// windDownTime is how long a bridge that is stopping reads on from senders that do not stop.
const windDownTime = 3 * time.Second

// windDown lets a socket's reader go on after a stop until the socket is quiet. What the system has
// taken in looks delivered to its sender, and a fixed time would not do to read it on a busy machine.
type windDown struct {
	*bridge.Bridge
	setDeadline func(time.Time) error
	quiet       time.Duration
	forget      func() bool
	// holds says how much the system has taken in, in the unit that reads count. What it has at the end is still read.
	holds func() int
	owed  int

	mu      sync.Mutex
	Last    time.Time // for any read; zero until the stop
	cutting bool
	over    bool // only what is owed is read
}

func NewWindDown(stop context.Context, b *bridge.Bridge, setDeadline func(time.Time) error, quiet time.Duration, holds func() int) *windDown {
	w := &windDown{Bridge: b, setDeadline: setDeadline, quiet: quiet, holds: holds}
	w.forget = context.AfterFunc(stop, func() {
		w.mu.Lock()
		w.Last = time.Now().Add(windDownTime)
		w.mu.Unlock()
		w.extend()
	})
	return w
}

// Read makes one read, which returns how much it took. After the last it fails with os.ErrDeadlineExceeded.
func (w *windDown) Read(once func() (int, error)) (int, error) {
	if !w.over {
		w.extend()
		if taken, err := once(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return taken, err
		}
		w.mu.Lock()
		w.over, w.owed = true, w.holds()
		w.mu.Unlock()
	}
	if w.owed <= 0 || w.holds() == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	_ = w.setDeadline(time.Now().Add(HangUpTime)) // the read fails too
	taken, err := once()
	w.owed -= max(taken, 1)
	return taken, err
}

func (w *windDown) extend() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); !w.Last.IsZero() && !w.over {
		deadline := now.Add(w.quiet)
		if w.cutting = now.After(w.Last); w.cutting {
			deadline = w.Last
		}
		_ = w.setDeadline(deadline) // the read fails too
	}
}

// End comes after the last.
func (w *windDown) End() {
	w.forget()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cutting {
		w.Say("stopped while senders were still sending: what they send from now on is lost")
	}
}
