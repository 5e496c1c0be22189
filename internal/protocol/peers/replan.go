package peers

import (
	"math"
	"math/rand/v2"
)

// The search is simulated annealing. Three times the work gains under a hundredth.
const (
	rounds, sweeps, sweepMoves = 60, 4, 100
	// At first a move that narrows the cut by firstHeat is often taken. The last coldRounds take none that loses.
	firstHeat, coldRounds = 0.01, 10
	// Each link that is made or given up must gain changeCost of the cut.
	changeCost, mostChanges = 0.002, 40
	// A cut of plenty times the widest that is worth a huddle is as good as any.
	plenty = 1.5
)

// replan looks for links that widen the core's narrowest cut by some factor, if it is under the widest, and leave no cut that they narrow below it.
func (r *region) replan(widest, gain float64, random *rand.Rand) (best rewiring) {
	n := newNarrows(r)
	if n.unit >= widest {
		return best
	}
	top, changes := math.Inf(-1), 0
	for round := range rounds {
		heat := firstHeat * max(0, 1-float64(round)/(rounds-coldRounds))
		for range sweeps {
			changes = n.sweep(changes, heat, random)
		}
		width := n.prove(plenty * widest)
		if score := math.Log(width) - changeCost*float64(changes); width >= gain*n.unit && score > top {
			best, top = r.changes(), score
		}
	}
	return best
}

// sweep tries pairs that cross the worst cut, have a free slot or were held before. It takes and returns the count of links changed.
func (n *narrows) sweep(changes int, heat float64, random *rand.Rand) int {
	beyond, strain := n.worst()
	var hopeful []int
	for i := range n.pairs {
		if p := &n.pairs[i]; !p.held && (p.had || beyond(p.A) != beyond(p.B) || n.free[p.A]+n.free[p.B] > 0) {
			hopeful = append(hopeful, i)
		}
	}
	var buffer [4]int
	for step := 0; step < sweepMoves && len(hopeful) > 0; step++ {
		move := n.drawMove(buffer[:0], hopeful[random.IntN(len(hopeful))], random)
		added, more := 0.0, 0
		for _, i := range move {
			added += n.shift(i, 1)
			more += 1 - 2*int(flag(n.pairs[i].held != n.pairs[i].had, 1))
		}
		cost := math.Log1p(added/strain)/sharpness + changeCost*float64(more)
		taken := changes+more <= mostChanges && cost < heat*random.ExpFloat64()
		if taken {
			strain, changes = strain+added, changes+more
		}
		for _, i := range move {
			if taken {
				n.toggle(i)
			} else {
				n.shift(i, -1)
			}
		}
	}
	return changes
}

// drawMove lists the pairs to toggle for one new link, if it can be made. Each end that is full gives up a link, and those let go link to each other if they can.
func (r *region) drawMove(move []int, made int, random *rand.Rand) []int {
	if r.pairs[made].held {
		return nil
	}
	move = append(move, made)
	letGo := make([]int, 0, 2)
	for _, end := range [2]int{r.pairs[made].A, r.pairs[made].B} {
		switch links := r.links[end]; {
		case r.free[end] > 0:
		case len(links) == 0:
			return nil
		default:
			given := links[random.IntN(len(links))]
			move, letGo = append(move, given), append(letGo, r.pairs[given].A+r.pairs[given].B-end)
		}
	}
	if len(letGo) == 2 {
		if i, heard := r.among[[2]int{min(letGo[0], letGo[1]), max(letGo[0], letGo[1])}]; heard && !r.pairs[i].held {
			move = append(move, i)
		}
	}
	return move
}
