package watch

import (
	"slices"
	"sort"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/site"
)

// widthStep is the packets a second to which a way's rate is rounded down.
const widthStep = assume.SlowestLink / 2

// WidestWay is the rate of the best one path to each current tablet, at the tablet for which that is least, and counts those tablets.
// No cut is under it. It is no more than a radio's, since a cable behind a shaper reads fast until it is loaded. It passes over those in except.
func (w *Watch) WidestWay(now time.Duration, except []site.ID) (rate float64, tablets int) {
	current := map[site.ID][]Link{w.id: w.host.Links()}
	for id, c := range w.heard {
		if id != w.id && w.contact(id) != nil && !c.Silent(now) && c.Flags&CatchingUp == 0 && !slices.Contains(except, id) {
			current[id] = c.Links
		}
	}
	steps := sort.Search(assume.FastestLink/widthStep, func(step int) bool {
		return len(current) > len(walk([]site.ID{w.id}, func(id site.ID) []Link {
			return slices.DeleteFunc(slices.Clone(current[id]), func(link Link) bool {
				_, counts := current[link.Peer]
				return !counts || link.Rate < float64((step+1)*widthStep)
			})
		}))
	})
	return float64(steps * widthStep), len(current)
}
