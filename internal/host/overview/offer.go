package overview

import "math"

// Leaving tablets behind is offered if they are no more than one in fewTablets, and the rest could then go worthwhile times as fast.
const fewTablets, worthwhile = 8, 1.5

// minRateFor is one that would free the site from a cut that holds it back, or 0.
func (d *drawing) minRateFor(narrows *Narrows) float64 {
	if !d.isHeld() || d.Refusal != "" || narrows == nil || !narrows.Limiting || narrows.LeftBehind || len(narrows.Beyond) > max(1, len(d.live)/fewTablets) {
		return 0
	}
	without := setOf(narrows.Beyond)
	rest := d.binding(d.narrowest(without), without)
	if rest == nil {
		return math.Ceil(2 * narrows.Rate)
	} else if rest.Rate < worthwhile*narrows.Rate {
		return 0
	}
	return math.Ceil(min(2*narrows.Rate, (narrows.Rate+rest.Rate)/2))
}
