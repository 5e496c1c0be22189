package udp

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

// chat has both ends send a frame of that size every 20 ms, and returns how many of a's arrived whole.
func chat(n *network, a, b *station, size int, duration time.Duration) (arrived, sent int) {
	frame := strings.Repeat("abcdefg", radio.MaxFrame)[:size]
	for end := n.now + duration; n.now < end; sent++ {
		a.Send(b.self, []byte(frame))
		b.say(a.self, "ack")
		n.run(20 * time.Millisecond)
	}
	arrived = len(slices.DeleteFunc(b.heard, func(heard string) bool { return heard != frame }))
	a.heard, b.heard = nil, nil
	return arrived, sent
}

func (n *network) probes() int {
	return len(slices.DeleteFunc(slices.Clone(n.sent), func(f flight) bool { return kind(f.data[0]) != kindProbe }))
}

func TestSoundPathIsProbedOnlyAtFirst(t *testing.T) {
	n, a, b := linkedPair(t)
	chat(n, a, b, radio.MaxFrame, 2*time.Second)
	n.loss, n.sent = 0.2, nil
	chat(n, a, b, radio.MaxFrame, time.Minute)
	if n.probes() > 0 || a.links[0].path.size != fullSize {
		t.Errorf("%d probes, and a size of %d", n.probes(), a.links[0].path.size)
	}
}

func TestSizeIsFoundToTheByteAndGrowsBack(t *testing.T) {
	for _, limit := range []int{leastSize, 300, 548, 1252, fullSize - 1} {
		n, a, b := linkedPair(t)
		n.limit = limit
		chat(n, a, b, radio.MaxFrame, 4*time.Second)
		if size := a.links[0].path.size; size != limit {
			t.Errorf("found %d for %d", size, limit)
		}
		n.limit = 0
		if chat(n, a, b, radio.MaxFrame, resizeTime+2*time.Second); a.links[0].path.size != fullSize {
			t.Errorf("grew from %d to only %d", limit, a.links[0].path.size)
		}
	}
}

func TestSizeIsKnownThoughNoFrameIsThatLong(t *testing.T) {
	n, a, b := linkedPair(t)
	n.limit = 1252
	if chat(n, a, b, 40, 2*time.Second); a.links[0].path.size != 1252 {
		t.Errorf("a new link has %d", a.links[0].path.size)
	}
	n.limit = 0
	chat(n, a, b, 1100, resizeTime+2*time.Second)
	n.limit = 1200
	if chat(n, a, b, 1100, resizeTime+2*time.Second); a.links[0].path.size != 1200 {
		t.Errorf("a busy link has %d", a.links[0].path.size)
	}
}

func TestSizeIsFoundDespiteLossAndReordering(t *testing.T) {
	for seed := range uint64(50) {
		n, a, b := linkedPair(t)
		n.random, n.limit, n.loss, n.jitter = newNetwork(seed).random, 1252, 0.15, 5*time.Millisecond
		chat(n, a, b, radio.MaxFrame, 15*time.Second)
		// Two pieces a frame would let 72% through, and three 61%.
		if arrived, sent := chat(n, a, b, radio.MaxFrame, 10*time.Second); arrived < sent*65/100 {
			t.Errorf("seed %d: %d of %d frames arrived, at a size of %d", seed, arrived, sent, a.links[0].path.size)
		}
	}
}

// A policer drops long datagrams and passes short ones, as a narrow path does.
func TestOverloadIsNotTakenForANarrowPath(t *testing.T) {
	for _, bytesPerSecond := range []float64{9_000, 21_000, 47_000} {
		n, a, b := linkedPair(t)
		tokens, filled := 0.0, n.now
		n.admit = func(f flight) bool {
			tokens, filled = min(tokens+bytesPerSecond*(n.now-filled).Seconds(), 3000), n.now
			passes := f.from != a.address || tokens >= float64(len(f.data))
			if passes && f.from == a.address {
				tokens -= float64(len(f.data))
			}
			return passes
		}
		for range 100 {
			if chat(n, a, b, 1150, time.Second); a.links[0].path.size < frameHeader+1150 {
				t.Fatalf("at %v bytes a second, frames are cut to %d after %v", bytesPerSecond, a.links[0].path.size, n.now)
			}
		}
	}
}

func TestFramesOfEverySizeAreJoinedOnceFromShuffledRepeatedPieces(t *testing.T) {
	for _, size := range []int{leastSize, 700, 1252} {
		n, a, b := linkedPair(t)
		a.links[0].path.size = size
		for length := 1; length <= radio.MaxFrame; length++ {
			frame := bytes.Repeat([]byte("0123456789a"), length)[:length]
			n.flights = nil
			a.Send(b.self, frame)
			pieces := n.flights
			if len(pieces) > 1 {
				pieces = append(pieces, pieces...)
			}
			n.random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
			for _, piece := range pieces {
				if len(piece.data) > size {
					t.Fatalf("a piece of %d bytes on a path of %d", len(piece.data), size)
				}
				b.hear(n.now, &Arrival{From: piece.from, Datagram: piece.data}, b)
			}
			b.expect(t, string(frame))
		}
	}
}

func FuzzPiecesNeverPanic(f *testing.F) {
	f.Add([]byte{0, 1, 5, 120, 0x12, 'x'}, []byte{0, 1, 0, 2, 0xef, 'x'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var l link
		if l.assemble(first); len(l.assemble(second)) > radio.MaxFrame {
			t.Error("a frame too long")
		}
	})
}

func TestSilentListedPeersTakeTurnsAndLiveOnesDoNot(t *testing.T) {
	n := newNetwork(1)
	var listed []byte
	for number := range byte(240) {
		listed = append(listed, number+2)
	}
	a, last := n.start(1, "site", 4, listed...), n.start(241, "site", 4)
	a.silentCalls = 30
	n.run(8 * time.Second)
	n.sent = nil
	n.run(8 * time.Second)
	calls := map[netip.AddrPort]int{}
	for _, f := range n.sent {
		if kind(f.data[0]) == kindCall {
			calls[f.to]++
		}
	}
	if len(calls) != 240 || calls[last.address] != 8 || len(n.sent) > 8*(30+2) {
		t.Errorf("%d were called, the live one %d times, in %d datagrams", len(calls), calls[last.address], len(n.sent))
	}
}

func TestSlowPathIsRetriedSoonerTheLessThatWouldCost(t *testing.T) {
	inUse := func(air time.Duration) *path { return &path{up: true, timed: true, delivery: 1, air: air} }
	shaped := inUse(0) // as a few probes show it
	shaped.airInUse = 22 * time.Millisecond
	for _, c := range []struct {
		used, after time.Duration
		want        bool
	}{
		{5 * time.Millisecond, time.Minute, false}, {5 * time.Millisecond, 4 * time.Minute, true},
		{22 * time.Millisecond, 5 * time.Second, false}, {22 * time.Millisecond, 15 * time.Second, true},
		{60 * time.Millisecond, 0, true}, {0, time.Hour, false},
	} {
		if got := shaped.beats(c.after, inUse(c.used)); got != c.want {
			t.Errorf("against %v a frame, after %v: %v", c.used, c.after, got)
		}
	}
}
