package uplink

import (
	"bytes"
	"errors"
	"io"
	"time"

	"tidecast/internal/protocol/ledger"
)

// A keeper's copy of a routine report may be of any age, and its sender may have gone on without it, on another disk. So the post
// takes it only if the log shows that its turn has come and has not passed: the report that it names is there, and no later one of
// its sender is. That rests on no clock, run or term, so it outlasts any restart or split.

const (
	// senderPatience is how long a sender that has fallen silent is left to bring a report itself.
	senderPatience = longestPatience + firstPatience
	// packetsPerTry is how much of the log is searched for the price of one of a review's tries.
	packetsPerTry = 8
)

// trace is the search for a report that has passed a kept one. It has been through the packets from low up to high.
type trace struct {
	begun     bool
	low, high uint64
	// head, unless 0, is how far the log must be read to show all that the gate has offered.
	head uint64
	// after is the number of the report that the kept one names.
	after uint64
	// deep says that it has gone back far enough.
	deep, passed bool
}

// awaitsEarlier reports that the log lacks the report which a kept piece names, or may lack others that its sender had seen accepted.
func (g *gate) awaitsEarlier(now time.Duration, l *line, p premise) bool {
	if p.After == 0 {
		return !g.Stream.Continues(p.Epoch, p.updates())
	}
	return !g.has(now, l, p.After) && !g.isFindingOut(now, l.publisher(p.After))
}

// isFindingOut reports that the post will soon know whether it has a report: it is confirming that, or still looks through its log.
func (g *gate) isFindingOut(now time.Duration, report ledger.PublisherID) bool {
	_, _, err := g.Stream.Published(now, report, 1)
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ledger.ErrUntraced)
}

// isUnpassed goes on with the search, for as long as the turn has tries.
func (g *gate) isUnpassed(now time.Duration, l *line, a *arrival) bool {
	t, readable := &a.trace, g.Stream.ReadablePackets()
	if !t.begun {
		at, found := g.locate(now, l, a.After)
		if !found && a.After != 0 {
			return false
		}
		*t = trace{begun: true, low: readable, high: readable, after: at.Seq}
	}
	for _, other := range l.arrivals {
		if other.offered {
			return false
		}
	}
	if t.head == 0 {
		t.head = g.Stream.Missing(readable)
	}
	for searched := 1; !t.passed && g.tries > 0; searched++ {
		switch t.deep = t.deep || t.low == 0; {
		case t.high < readable && g.search(l, a, t.high):
			t.high++
		case t.high < readable || t.deep:
			return t.high >= max(readable, t.head)
		case g.search(l, a, t.low-1):
			t.low--
		default:
			return false
		}
		if searched%packetsPerTry == 0 {
			g.tries--
		}
	}
	if a.doubted = t.passed; t.passed {
		a.why = laterIsPublished
	}
	return false
}

// search reports whether it could read all that it needed of packet n.
func (g *gate) search(l *line, a *arrival, n uint64) bool {
	t, found := &a.trace, false
	for at, record := range g.Stream.Ends(n) {
		if found = true; at.Seq <= t.after || at.Term.Nonce == a.Epoch && n < a.since {
			t.deep = true
		} else if bytes.HasPrefix(l.sender.SignKey, record.Publisher[:senderHint]) {
			u, known := g.Stream.UpdateAt(at.Seq)
			if !known {
				return false
			}
			t.passed = t.passed || u.Label.Sender == l.sender.Name && !u.Urgent && !u.Label.Rank.IsCopy()
		}
	}
	return found || g.Stream.Packet(n, nil) != nil
}
