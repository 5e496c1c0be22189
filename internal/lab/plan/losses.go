package plan

import (
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/flow"
)

// Loss is what the site is left with when one relay or tablet stops.
type Loss struct {
	Node   int   // an index of the places and then the relays
	CutOff []int // those that are then out of reach
	// Cut is the narrowest among the rest, once they have linked anew.
	Cut float64
	// Stops says that the post then reaches fewer than the two tablets that it needs to accept anything.
	Stops bool
}

// Losses lists the relays and tablets without which the rate is not promised, the worst first.
// The plan must be Enough, or have had its relays proposed.
func (p *Plan) Losses() []Loss {
	s := p.linked
	s.need = p.Need()
	losses := make([]Loss, len(s.points)-1)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range losses {
		group.Go(func() error {
			losses[i] = s.without(i + 1)
			return nil
		})
	}
	_ = group.Wait() // none fails
	losses = slices.DeleteFunc(losses, func(l Loss) bool { return !l.Stops && l.CutOff == nil && l.Cut >= s.need })
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Or(len(b.CutOff)-len(a.CutOff), cmp.Compare(a.Cut, b.Cut)) })
	return losses
}

func (s site) without(lost int) Loss {
	touches := func(e flow.Edge) bool { return e.A == lost || e.B == lost }
	reached, loss := s.reached(slices.DeleteFunc(slices.Clone(s.pairs), touches)), Loss{Node: lost}
	for node, in := range reached {
		if !in && node != lost {
			loss.CutOff = append(loss.CutOff, node)
		}
	}
	loss.Stops = len(s.points)-len(loss.CutOff)-1 < 3
	if rest := s.only(func(node int) bool { return reached[node] }); len(rest.points) > 1 {
		loss.Cut = rest.mended().Cut
	}
	return loss
}
