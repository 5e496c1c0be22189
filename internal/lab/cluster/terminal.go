package cluster

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Terminal is a Watcher for people. On a terminal it keeps one line of progress up to date; elsewhere
// it writes such a line now and then.
type Terminal struct {
	out      io.Writer
	live     bool
	every    time.Duration
	duration time.Duration

	mu   sync.Mutex
	line string // on the screen, with no line end yet
	last Status
}

// NewTerminal returns a Watcher of a run that publishes for that long.
func NewTerminal(out io.Writer, duration time.Duration) *Terminal {
	t := &Terminal{out: out, duration: duration, every: max(duration/12, 2*time.Second)}
	if file, isFile := out.(*os.File); isFile {
		info, err := file.Stat()
		t.live = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return t
}

// Note implements Watcher.
func (t *Terminal) Note(at time.Duration, text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.show(fmt.Sprintf("%4.0fs  %s\n", at.Seconds(), text), t.line)
}

// Status implements Watcher.
func (t *Terminal) Status(s Status) {
	t.mu.Lock()
	defer t.mu.Unlock()
	line := fmt.Sprintf("%4.0fs  %d/%d nodes up, %d updates", s.At.Seconds(), s.Running, s.Nodes, s.Newest)
	if s.At > t.duration {
		line += ", draining"
	} else if s.Newest >= t.last.Newest {
		line += fmt.Sprintf(" (%.0f/s)", float64(s.Newest-t.last.Newest)/(s.At-t.last.At).Seconds())
	}
	line += fmt.Sprintf(", slowest %d behind", s.Newest-s.Slowest)
	if len(s.Unheard) > 0 {
		line += fmt.Sprintf(", no word from boxes %v", s.Unheard)
	}
	if s.Overloaded {
		line += ", OVERLOADED"
	}
	if t.live {
		t.show("", line)
		t.last = s
	} else if s.At-t.last.At >= t.every {
		t.show(line+"\n", "")
		t.last = s
	}
}

// Close takes the line of progress off the screen.
func (t *Terminal) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.show("", "")
}

func (t *Terminal) show(lasting, line string) {
	if t.line != "" {
		lasting = "\r\033[K" + lasting
	}
	t.line = line
	_, _ = io.WriteString(t.out, lasting+line) // progress that cannot be shown must not end the run
}
