package election

import (
	"math/big"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

// callWindow is how many members one call can name.
const callWindow = 8000

// window is the members whose answers one call asked for, and the way back for those.
type window struct {
	start  uint64
	wanted *big.Int // has a bit for each member from start on whose answer is still to go upstream
	// ways are the ports by which the call came, the first being upstream. Among a hundred hops, some link is replaced in every second.
	ways []control.Port
}

// windows are those of one term's calls. A large site is called a window at a time, and the answers to one are still
// on their way when the next is called. So only a call for the same members ends a window.
type windows []window

func (ws *windows) open(next window) {
	*ws = append(slices.DeleteFunc(*ws, func(w window) bool { return max(w.start, next.start)-min(w.start, next.start) < callWindow }), next)
}

// cameAgain notes another way back for a call.
func (ws windows) cameAgain(start uint64, from control.Port) {
	if i := slices.IndexFunc(ws, func(w window) bool { return w.start == start }); i >= 0 && !slices.Contains(ws[i].ways, from) {
		ws[i].ways = append(ws[i].ways, from)
	}
}

func (ws windows) closeTowards(port control.Port) {
	for i := range ws {
		ws[i].ways = slices.DeleteFunc(ws[i].ways, func(way control.Port) bool { return way == port })
	}
}

// wanting is the window that awaits a member's answer and has a way back, or nil.
func (ws windows) wanting(voter site.ID) *window {
	for i, w := range ws {
		if place := uint64(voter) - w.start; place < callWindow && len(w.ways) > 0 && w.wanted.Bit(int(place)) == 1 {
			return &ws[i]
		}
	}
	return nil
}

func (w *window) strikeOff(voter site.ID) { w.wanted.SetBit(w.wanted, int(uint64(voter)-w.start), 0) }

// windowStarts covers some members, which are in order. Several windows keep fixed places, so that they never overlap as members answer.
func windowStarts(members []site.ID) (starts []site.ID) {
	if members[len(members)-1]-members[0] < callWindow {
		return members[:1]
	}
	for _, id := range members {
		starts = append(starts, id-id%callWindow)
	}
	return slices.Compact(starts)
}
