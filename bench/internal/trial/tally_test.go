package trial

import (
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

// judge has node 1 get every update at once, and node 2 each after its delay. A negative one loses it.
func judge(t *testing.T, delay func(counter uint64, offered time.Duration) time.Duration, spoil func([]byte)) (Outcome, error) {
	trial := Trial{
		Site:  []byte("{name: pair, duration: 1s, nodes: 3, links: [[0, 1, 400], [0, 2, 400]], load: [{at: 0s, pps: 1}]}"),
		Rate:  10,
		Terms: Terms{WarmUp: 20 * time.Second, Judged: 40 * time.Second},
	}
	s, err := trial.Scenario()
	if err != nil {
		t.Fatal(err)
	}
	tally := NewTally(s, trial.Terms)
	for i, offered := range tally.offered {
		counter := uint64(i + 1)
		payload := scenario.Payload(nil, s.Seed, counter, UpdateBytes)
		tally.GotMessage(1, offered, payload)
		tally.GotMessage(1, offered, payload)
		spoil(payload)
		if d := delay(counter, offered); d >= 0 {
			tally.GotMessage(2, offered+d, payload)
		}
	}
	return tally.Judge()
}

func TestVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		delay func(counter uint64, offered time.Duration) time.Duration
		want  bool
	}{
		"steady at 4.9 s":  {func(uint64, time.Duration) time.Duration { return 4900 * time.Millisecond }, true},
		"steady at 5.1 s":  {func(uint64, time.Duration) time.Duration { return 5100 * time.Millisecond }, false},
		"2% short of pace": {func(_ uint64, offered time.Duration) time.Duration { return offered / 50 }, false},
		"one update lost": {func(counter uint64, _ time.Duration) time.Duration {
			if counter == 590 {
				return -1
			}
			return 0
		}, false},
	} {
		if o, err := judge(t, c.delay, func([]byte) {}); err != nil || o.KeptUp != c.want {
			t.Errorf("%s: %+v, error %v", name, o, err)
		}
	}
}

func TestWrongBytesAreAnError(t *testing.T) {
	prompt := func(uint64, time.Duration) time.Duration { return 0 }
	if _, err := judge(t, prompt, func(payload []byte) { payload[UpdateBytes-1] ^= 1 }); err == nil {
		t.Error("a flipped bit passed")
	}
}
