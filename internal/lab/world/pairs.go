package world

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/lab/scenario"
)

// Churned rates stay within these, and signal strengths span them.
const (
	SlowestPPS = assume.SlowestLink
	FastestPPS = assume.FastestLink
)

// Pair is a peer in reach, as one node has it.
type Pair struct {
	Peer      int
	PPS, Loss float64
}

// Change is a pair's rate and loss, with A < B, after those or its delay have changed. A PPS of 0 is out of reach.
type Change struct {
	A, B      int
	PPS, Loss float64
}

// pair is two nodes that are, or once were, listed or in range.
type pair struct {
	a, b     int32
	base     float64       // listed, last set or by range
	fixed    bool          // base does not follow range
	factor   float64       // churn's last draw, or 0
	outUntil time.Duration // out of reach through churn, unless 0
	loss     float64

	shownPPS, shownLoss float64 // as Reach has it
}

// Reach lists the peers in reach of a node, in order. It is valid until the next Advance.
func (w *World) Reach(node int) []Pair { return w.reach[node] }

// Pair returns b as a has it. Its PPS is 0 if they are out of reach.
func (w *World) Pair(a, b int) Pair {
	if i, found := search(w.reach[a], b); found {
		return w.reach[a][i]
	}
	return Pair{Peer: b}
}

func search(reach []Pair, peer int) (int, bool) {
	return slices.BinarySearchFunc(reach, peer, func(p Pair, peer int) int { return p.Peer - peer })
}

func pairKey(a, b int) [2]int32 { return [2]int32{int32(min(a, b)), int32(max(a, b))} }

func (w *World) keeps(a, b int) bool { return w.own[a] || w.own[b] }

// pair finds or makes a pair. The pointer is valid until the next call.
func (w *World) pair(a, b int) *pair {
	key := pairKey(a, b)
	i, known := w.index[key]
	if !known {
		i = int32(len(w.pairs))
		w.index[key] = i
		w.pairs = append(w.pairs, pair{a: key[0], b: key[1], loss: w.scenario.Radio.Loss})
	}
	return &w.pairs[i]
}

// rate leaves the partition aside.
func (p *pair) rate() float64 {
	switch {
	case p.base < scenario.MinPPS || p.outUntil != 0:
		return 0
	case p.factor != 0:
		return min(max(p.base*p.factor, SlowestPPS), FastestPPS)
	}
	return p.base
}

// refresh notes a change in a pair's rate or loss.
func (w *World) refresh(p *pair) {
	pps := p.rate()
	if w.apart[p.a] != w.apart[p.b] {
		pps = 0
	}
	if pps == p.shownPPS && (pps == 0 || p.loss == p.shownLoss) {
		return
	}
	p.shownPPS, p.shownLoss = pps, p.loss
	w.changes = append(w.changes, Change{int(p.a), int(p.b), pps, p.loss})
}

// showChanges brings Reach up to date. Churn on a large site makes enough of them to share the nodes among cores.
func (w *World) showChanges() {
	const changesPerCore = 2000
	parts := min(1+len(w.changes)/changesPerCore, runtime.GOMAXPROCS(0))
	showTo := func(part int) {
		from, to := part*len(w.reach)/parts, (part+1)*len(w.reach)/parts
		for _, c := range w.changes {
			if from <= c.A && c.A < to {
				w.show(c.A, Pair{c.B, c.PPS, c.Loss})
			}
			if from <= c.B && c.B < to {
				w.show(c.B, Pair{c.A, c.PPS, c.Loss})
			}
		}
	}
	var others sync.WaitGroup
	for part := 1; part < parts; part++ {
		others.Go(func() { showTo(part) })
	}
	showTo(0)
	others.Wait()
}

func (w *World) show(node int, p Pair) {
	switch i, found := search(w.reach[node], p.Peer); {
	case !found:
		w.reach[node] = slices.Insert(w.reach[node], i, p)
	case p.PPS == 0:
		w.reach[node] = slices.Delete(w.reach[node], i, i+1)
	default:
		w.reach[node][i] = p
	}
}
