package radiotest_test

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast"
)

// hall gives group frames to radios that have none, and breaks one rule.
type hall struct {
	fault string
	loops []tidecast.RadioLoop
	// speaker is what the others call the first radio, which is the only one to dial before the group frames.
	speaker tidecast.RadioAddr
	named   sync.Once
}

type inHall struct {
	tidecast.Radio
	*hall
	linked tidecast.RadioAddr
}

func (r *inHall) Answer(peer tidecast.RadioAddr, accept bool) {
	r.named.Do(func() { r.speaker = peer })
	r.Radio.Answer(peer, accept)
}

func (r *inHall) Send(peer tidecast.RadioAddr, frame []byte) {
	r.linked = peer
	r.Radio.Send(peer, frame)
}

func (r *inHall) GroupOf(tidecast.RadioAddr) int { return 1 }

func (r *inHall) Speak(peer tidecast.RadioAddr, frame []byte) {
	from, listeners := r.speaker, r.loops[1:]
	switch {
	case peer != r.linked && r.fault != "with no link":
		return
	case r.fault == "cut short":
		frame = frame[:min(len(frame), 1280)]
	case r.fault == "another address":
		from++
	case r.fault == "overheard itself":
		listeners = r.loops
	}
	frame = bytes.Clone(frame)
	go func() {
		for _, loop := range listeners {
			loop(func(now time.Duration, node tidecast.RadioListener) {
				node.(tidecast.RadioOverhearer).Overhear(now, from, bytes.Clone(frame))
			})
		}
	}()
}

func TestBrokenRulesOfGroupFramesAreNamed(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"with no link", "cut short", "another address", "overheard itself"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			h := &hall{fault: fault}
			err := checkWrappedUDP(t, 0, func(radio tidecast.Radio, loop tidecast.RadioLoop) tidecast.Radio {
				h.loops = append(h.loops, loop)
				return &inHall{Radio: radio, hall: h}
			})
			if err == nil || !strings.Contains(err.Error(), fault) {
				t.Errorf("got %v", err)
			}
		})
	}
}
