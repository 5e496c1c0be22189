package scenario

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
	"time"
)

func TestUpdatesPileUpInOrderAndMaxLeavesNoPile(t *testing.T) {
	s := parse(t, `{duration: 10s, nodes: 1, links: [], load: [
		{at: 1s, pps: 2}, {at: 2s, pps: max, bytes: [5, 6]}, {at: 3s, pps: 0}, {at: 4s, pps: 1, bytes: 7}]}`)
	drain := func(pile *Pile, now time.Duration, most int) (due []float64) {
		for update, ok := pile.Take(now); ok; update, ok = pile.Take(now) {
			if due = append(due, update.Offered.Seconds()); len(due) == most {
				break
			}
		}
		return due
	}

	prompt := s.NewPile()
	if next := prompt.Next(0); next != time.Second {
		t.Errorf("the first update is due at %v", next)
	}
	if got := drain(prompt, 2500*time.Millisecond, 4); !slices.Equal(got, []float64{1, 1.5, 2.5, 2.5}) {
		t.Errorf("during max: %v", got)
	}
	if update, _ := prompt.Take(4 * time.Second); update.Counter != 5 || update.Offered != 4*time.Second || len(update.Body) != 7 || update.Cost != 7 {
		t.Errorf("after max: %+v", update)
	}

	late := s.NewPile()
	if got := drain(late, 5*time.Second, 99); !slices.Equal(got, []float64{1, 1.5, 4, 5}) {
		t.Errorf("a publisher that slept through max finds %v", got)
	}
	if _, ok := late.Take(s.Duration); ok || late.Next(s.Duration) != Never {
		t.Error("the pile outlives the duration")
	}
}

func TestPayloadsNameTheirCounterAndDoNotCompress(t *testing.T) {
	var all []byte
	for counter := uint64(1); counter <= 100; counter++ {
		payload := Payload(nil, 9, counter, 1021)
		if len(payload) != 1021 || PayloadCounter(9, payload) != counter || !bytes.HasPrefix(payload, Payload(nil, 9, counter, 3)) {
			t.Fatalf("payload %d is wrong", counter)
		}
		all = Payload(all, 9, counter, 1021)
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := w.Write(all); err != nil || w.Close() != nil || packed.Len() < len(all) {
		t.Errorf("%d bytes pack into %d", len(all), packed.Len())
	}
	if bytes.Equal(Payload(nil, 1, 1, 8), Payload(nil, 2, 1, 8)) {
		t.Error("payloads do not follow the seed")
	}
}

func TestRateFollowsRange(t *testing.T) {
	for metres, want := range map[float64]float64{0: 400, 300: 400, 900: 220, 1500: 40, 1500.1: 0} {
		if got := New().Radio.RateAt(metres); got != want {
			t.Errorf("at %v m: %v, want %v", metres, got, want)
		}
	}
}
