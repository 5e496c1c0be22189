package fold

import "slices"

// mostPages is several sweeps of the largest table.
const mostPages = 1 << 12

// trail is how pages and updates have alternated in the packets that a table has read on through. A new post takes its debt from it.
type trail []stage

// stage is so many packets of updates, and then of pages.
type stage struct{ updates, pages int }

func (t *trail) add(isPage bool) {
	if len(*t) == 0 || !isPage && (*t)[len(*t)-1].pages > 0 {
		*t = append((*t)[max(len(*t)+1-mostPages, 0):], stage{})
	}
	if last := &(*t)[len(*t)-1]; isPage {
		last.pages++
	} else {
		last.updates++
	}
}

// Debt is about how many packets of updates have followed the start of the last sweep, if a sweep takes so many packets.
func (k *Keeper) Debt(sweep int) (packets int) {
	for _, s := range slices.Backward(k.trail) {
		if sweep -= s.pages; sweep <= 0 {
			break
		}
		packets += s.updates
	}
	return packets
}
