package ledger

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/ledger/takeover"
)

// Pulse takes the newest of the post's stamps that has come, by which the node knows whether the post is silent, and how far away.
// The node calls it whenever it is awake.
func (l *Ledger) Pulse(now time.Duration, stamp, hops uint64, failing bool) {
	l.takeover.Pulse(now, stamp, hops, failing)
}

// PublisherWaits says that a publisher finds no post that accepts. A spare then takes over even without the panel.
func (l *Ledger) PublisherWaits(now time.Duration) { l.takeover.Asked(now, message.PublisherWaits) }

// PublisherStandsBy is PublisherWaits for one that has no update in hand, such as a bridge that takes none from its broker until there is a post.
func (l *Ledger) PublisherStandsBy(now time.Duration) {
	l.takeover.Asked(now, message.PublisherStandsBy)
}

// Reports is the node's uplink.
type Reports interface {
	// Allowed reports that the node publishes reports while it is the post.
	Allowed() bool
	// Keeps reports that the node has reports of that urgency which it has yet to see in the stream.
	Keeps(urgent bool) bool
}

// SetReports lets reports that wait for a post be a reason to take over.
func (l *Ledger) SetReports(reports Reports) { l.reports = reports }

func (h host) Need() message.Need {
	switch reports := h.l.reports; {
	case reports == nil:
	case reports.Keeps(true):
		return message.UrgentReportWaits
	case reports.Keeps(false):
		return message.ReportWaits
	}
	return message.NoNeed
}

// Failing reports that the disk takes no writes. A post then says so in its pulse, since it can accept nothing.
func (l *Ledger) Failing() bool { return l.diskTrouble() != nil }

func (h host) Bidding() bool                                  { return h.l.role() != follower }
func (h host) MayLead() bool                                  { return h.l.election.Disqualified() == nil }
func (h host) Bid(now time.Duration, how election.Succession) { h.l.election.Succeed(now, how) }
func (h host) Held() uint64                                   { return h.l.reading.Packets }
func (h host) TakesReports() bool                             { return h.l.reports != nil && h.l.reports.Allowed() }
func (h host) HeardCandidate(now time.Duration)               { h.l.takeover.HeardCandidate(now) }

// Progress wants a log with no hole. A term that opened over one would call it lost, though the old post may only be out of reach.
func (h host) Progress(now time.Duration) takeover.Progress {
	l := h.l
	packets, whole := l.DeliveredPackets()
	sound := l.term != nil && whole && h.CanWrite()
	fit := sound && !l.Behind() && h.Index(now, packets) && !h.Unindexed(0, packets)
	return takeover.Progress{Held: packets, Marked: l.mark.packets, Writable: h.CanWrite(), Sound: sound, Fit: fit}
}

// BranchWaits counts only accepted packets, and only those up to whose fork this node has the whole stream.
func (h host) BranchWaits() bool {
	l, view, terms := h.l, View{l: &h.l.replica}, h.l.terms
	if l.term == nil || !h.CanWrite() {
		return false
	}
	whole, owed := l.log.Missing(l.log.Trimmed()), l.debts.Outstanding(l.state.Marked())
	held := slices.Concat(l.shelf.Claims.Claimed, l.shelf.Stranded())
	if whole < max(l.term.First, l.mark.packets) { // word that a branch is back outruns the new copies
		if owed = stretch.Join(slices.Concat(owed, l.keys.Repaid())); whole <= l.settledAt {
			held = append(held, l.shelf.Claims.Settled...)
		}
	}
	held = debts.Admitted(terms, view.Outside(held))
	return slices.ContainsFunc(held.Within(owed), func(s stretch.Stretch) bool { return view.shared(s) <= whole })
}

func (h host) HoldsBranch() bool {
	l := h.l
	held := debts.Admitted(l.terms, l.debts.Outside(l.shelf.Stranded()))
	return len(held) > 0 && len(held.Within(stretch.Join(slices.Concat(l.debts.Outstanding(l.state.Marked()), l.keys.Repaid())))) > 0
}

// WhyNoTakeover is empty unless this node has heard no post for some time, and would have taken over if it could.
func (l *Ledger) WhyNoTakeover(now time.Duration) string {
	switch {
	case !l.takeover.Thwarted(now) || len(l.neighbours) == 0:
		return ""
	case !(host{l}).Progress(now).Fit:
		return "it lacks part of the stream, or cannot write to its disk"
	}
	return "too few nodes, or too few of the post's panel, are in reach (without the panel it needs most of the site, and an update that waits)"
}
