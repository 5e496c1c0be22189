package withheld

import (
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// outOfStream is all that is known of a term, and is neither in this node's history nor back.
func (d *Docket) outOfStream(term *lineage.Term) authority.Span {
	last, _ := d.keys.LastDismissed(term.Term)
	from := lineage.Shared{Packets: d.seen.firstWithheld(term), Updates: d.passed(term)}
	to := lineage.Shared{Packets: d.seen.sighted(term).To, Updates: d.seen.furthest[term.Term].Updates}
	if last.To.Packets <= stretch.Limit { // sightings do not outlast their holders
		to = lineage.Shared{Packets: max(to.Packets, last.To.Packets), Updates: max(to.Updates, last.To.Updates)}
	}
	if back := d.keys.CameBack(term.Term); back > from.Updates {
		from = lineage.Shared{Packets: d.keys.Repaid().Reach(term.Term, from.Packets), Updates: back}
	}
	return authority.Span{From: lineage.Shared{Packets: min(from.Packets, to.Packets), Updates: min(from.Updates, to.Updates)}, To: to}
}

// passed is the last update before those of a term that this node's history lacks.
func (d *Docket) passed(term *lineage.Term) uint64 {
	return max(term.Before, lineage.Share(term, d.node.Term()).Updates)
}

// dismissedFrom is where the dismissed end of a term begins. What comes before was in the stream then, and a later revocation may take it out.
// No end is dismissed once more of it has turned up than the operator was shown, or the operator has asked for it after all.
func (d *Docket) dismissedFrom(term *lineage.Term, ruling message.Ruling) (from lineage.Shared, dismissed bool) {
	shown, dismissed := d.keys.LastDismissed(term.Term)
	hasGrown := d.seen.furthest[term.Term].Updates > max(shown.To.Updates, d.passed(term)) || d.seen.marked(term) > max(shown.To.Packets, d.seen.firstWithheld(term))
	stopsShort := d.passed(term) < shown.From.Updates && ruling.Packets <= shown.From.Packets && ruling.Updates <= shown.From.Updates
	return shown.From, dismissed && !hasGrown && (!ruling.Publish || stopsShort)
}
