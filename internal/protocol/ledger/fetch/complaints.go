package fetch

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

// Only the node that takes a block can tell that it is false, and its relays would lead it to the same holder again. So it complains
// along the lane, and each link of that way then costs more in searches. The last link to a forger is on no honest way, so an honest
// one becomes the cheapest. No way is closed, so a false complaint can only make a search choose another holder.

// A fine is more than the cost of a slow link. mostFines leaves a cost room for a thousand such links.
const fine, mostFines = 1 << 16, 64

// record is the complaints about a link. They lapse together.
type record struct {
	fines uint32
	until time.Duration
}

func (r record) surcharge(now time.Duration) uint32 {
	if now >= r.until {
		return 0
	}
	return r.fines * fine
}

func (f *Fetcher) complain(now time.Duration, at place, via control.Port, cost uint32) {
	f.records[via] = record{min(f.records[via].surcharge(now)/fine+1, mostFines), now + waryFor}
	f.tell(via, at, message.Encode(message.Complaint{Term: at.term, From: at.n, Cost: cost}, nil), control.Soon)
}

func (f *Fetcher) heardComplaint(now time.Duration, heard message.Complaint) {
	if s := f.findSearch(place{heard.Term, heard.From}); s != nil && s.via != nobody && s.best.cost < heard.Cost {
		f.complain(now, s.at, s.via, s.best.cost)
	}
}
