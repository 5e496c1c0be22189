package offers

import (
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/ledger/table"
)

// A stamped report may have several tries, from its sender, a keeper or a stranded branch. The first to come takes a number.
// One with a lower stamp is logged with none, since a report is as old as its lowest.

// Report is what the post has of one.
type Report struct {
	// Found says that it is accepted, first as number Seq. Stamp is the lowest of its tries, and zero if one has none.
	Found, HasSubject bool
	Seq               uint64
	Stamp             packet.Stamp
	// Recovered says that a rescue brought that try, which ends in the packet Packet.
	Recovered bool
	Packet    uint64
	// Busy says to ask again soon, as when a try is on its way to being accepted.
	Busy bool
	// Hidden says that the log has had it, or may have, in packets that cannot be read now.
	Hidden bool
}

// FindReport is for a desk that leads.
func (d *Desk) FindReport(now time.Duration, publisher packet.Publisher) Report {
	all := d.history.FindTries(now, packet.Record{Publisher: publisher})
	switch {
	case all.Standing == repeat.Unindexed || d.byName.has(name{publisher, 1}):
		return Report{Busy: true}
	case all.Standing != repeat.Present:
		return Report{Hidden: all.Standing == repeat.Unreadable}
	case !d.hasAccepted(all):
		return Report{Busy: true}
	}
	label, _, _ := all.Lowest.CutLabel()
	return Report{Found: true, HasSubject: label.Subject != "", Seq: all.Seq, Stamp: all.Stamp, Recovered: all.Lowest.Recovered, Packet: all.LowestIn}
}

func (d *Desk) hasAccepted(all repeat.Tries) bool {
	return all.Seq <= d.accepted.Updates && all.LowestIn < d.accepted.Packets
}

// joinTries is joinEarlier for a try.
func (d *Desk) joinTries(now time.Duration, t *ticket) bool {
	all, isDated := d.history.FindTries(now, t.Record), true
	label, _, _ := t.CutLabel()
	if label.Subject != "" {
		t.Record, _, isDated = d.takeDate(now, t.Record)
		label, _, _ = t.CutLabel()
		t.noteLabel(label)
	}
	switch isRepeat := all.Standing == repeat.Present && all.Stamp.Compare(label.Stamp) <= 0; {
	case all.Standing == repeat.Unindexed || !isDated:
		d.turnAway(now, t, stillReading)
	case isRepeat && d.hasAccepted(all):
		t.seq, t.repeat = all.Seq, true
		d.accept(now, t)
	case isRepeat || d.byName.has(t.name()):
		d.turnAway(now, t, earlierTry)
	case all.Standing == repeat.Present:
		t.Unnumbered, t.repeat, t.firstSeq = true, true, all.Seq
		return false
	default:
		t.MayRepeat = t.MayRepeat || all.Standing == repeat.Unreadable || t.mayRepeat && d.history.MayHide(t.Record)
		return false
	}
	return true
}

// recoverTry is Recover for a try, or for a removal that kept a member to its share.
// What the stream does not need is logged with no number, since its holder lets it go only on finding its bytes.
func (d *Desk) recoverTry(now time.Duration, t *ticket) rescue.Fate {
	all := d.history.FindTries(now, t.Record)
	earlier, wasLater, isDated := d.takeDate(now, t.Record)
	switch isHidden := all.Standing == repeat.Unreadable || d.history.MayHide(t.Record) || earlier.MayRepeat && !t.MayRepeat; {
	case all.Standing == repeat.Unindexed || d.byName.has(t.name()) || !isDated:
		return rescue.Busy
	case all.HasCopy && (all.Standing == repeat.Present && !d.wasAcceptedEarlier(t, all) || !t.isTry):
		return rescue.Taken
	case all.Standing == repeat.Present || !t.isTry:
		t.Unnumbered = true
	case isHidden && !d.node.HolesAreFinal(now):
		return rescue.InHole
	case isHidden:
		t.MayRepeat = true
	}
	if wasLater && !t.Unnumbered { // its own bytes follow with no number
		earlier.MayRepeat = t.MayRepeat
		label, _, _ := earlier.CutLabel()
		t.Record = earlier
		t.noteLabel(label)
		d.enqueue(t, d.node.Holds())
		return rescue.Busy
	}
	d.enqueue(t, d.node.Holds())
	return rescue.Taken
}

// wasAcceptedEarlier reports that the other side of a split had a report before this one did. The record takes its time from that copy.
func (d *Desk) wasAcceptedEarlier(t *ticket, all repeat.Tries) bool {
	return !t.Time.IsZero() && t.Time.Before(all.Earliest) && !d.term.SureSince(t.Origin.Term)
}

// isOfACrew is true of the stamped updates and the dates that recoverTry takes.
func isOfACrew(label packet.Label) bool {
	return label.IsTry() || repeat.IsDate(label) || !label.Stamp.IsZero() && strings.HasPrefix(label.Subject, packet.CrewPrefix)
}

// judgeByRank gives the verdict on an earlier release's report, which any stamp beats.
func (d *Desk) judgeByRank(r *packet.Record) {
	label, _, _ := r.CutLabel()
	held, isSure := d.Subjects.Held(label.Subject)
	r.Superseded = !label.Rank.IsStatement() && table.Outranks(held, *r, d.term.Term)
	r.Unjudged = r.Unjudged || held.IsUnsettled() || !isSure && !held.IsStamped()
}

// judgeByStamp gives the verdict on a stamped update that is about to be numbered. Against one with no stamp, that which it has already stands.
func (d *Desk) judgeByStamp(r *packet.Record) {
	label, _, _ := r.CutLabel()
	r.Again = r.Again || label.IsTry() && !label.Name.IsZero() // its sender has stamped it anew
	if label.Subject == "" || r.Echo || r.Unnumbered {
		return
	}
	held, isSure := d.Subjects.Held(label.Subject)
	if held.IsStamped() || label.IsTry() || held == "" && !isSure {
		e, _ := table.NewEntry(packet.Entry{Record: *r}, 0)
		r.Superseded, r.Unjudged = held.KeepsOut(e), held.IsUnsettled() || !isSure
		r.Unnumbered = r.Restated && r.Superseded
	} else if !r.Recovered {
		r.Unjudged = !isSure
	}
	if held == "" && !label.IsTry() && !label.Removes && !r.Recovered && d.Subjects.MayHaveForgotten(label.Stamp) {
		r.Unjudged = true
	}
}
