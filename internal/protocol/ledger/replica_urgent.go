package ledger

import (
	"slices"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/glance"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/reading"
)

// startReading gives readers the history of the term that the node has just entered.
func (l *replica) startReading() {
	h := &l.history
	l.urgentReadTo = 0
	h.glances = glance.New(l.term.ID(), historyHost{l}, h.backlog, h.fetcher)
	old := l.reading
	l.reading, h.urgent = reading.New(h.backlog, l.keys.Books.Find), reading.NewUrgent(h.glances, l.term, l.keys.Books.Find)
	// A slow disk may have lost the packet that says how many updates those were.
	if old != nil && !l.keys.Void(l.mark.Term) && old.Packets <= min(lineage.Share(h.read, l.term).Packets, l.reachOf(l.mark.Mark)) {
		l.reading.Packets, l.reading.Updates = old.Packets, old.Updates
	}
	h.read = l.term
}

// deliverUrgent lets readers of urgent updates go as far as the mark, whatever the node holds.
func (l *replica) deliverUrgent() {
	if l.history.urgent.Packets() >= l.mark.packets {
		return
	}
	quiet := l.mark.packets
	if signed, tail, _ := message.Decode[message.Mark](l.state.Mark); l.term.IsOrFollows(signed.Term) {
		quiet = max(signed.Packets-min(signed.Packets, message.MarkSkip(tail)), l.terms.Find(signed.Term).First)
	}
	l.history.urgent.Extend(l.mark.packets, quiet)
}

// UrgentNews changes when a reader of urgent updates may have something new, though Delivered stands still.
func (l *replica) UrgentNews() uint64 { return l.history.urgent.Newest + l.history.glances.Taken }

// Quiet is the packets at the end of the accepted ones in which, by the mark's word, no urgent update ends.
func (l *replica) Quiet() (from, to uint64) {
	return l.history.urgent.Newest, l.history.urgent.Packets()
}

// readUrgent is readAll for a reader of only the urgent updates.
func (l *replica) readUrgent(progress *Progress, seq uint64, limit int, into []Update) ([]Update, error) {
	u, walk, had := l.history.urgent, &progress.walk, len(into)
	l.urgentReadTo = max(l.urgentReadTo, seq)
	walk.WithEnds = progress.WithEnds
	if u.Begin(walk, seq, progress.TurnIsOver); limit == 0 {
		return into, nil
	}
	if walk.Seq < walk.Unskipped {
		return l.sift(progress, limit, into)
	}
	resume, paused := u.Read(walk, limit, func(p packet.Packet, number uint64, record packet.Record) {
		into = append(into, l.update(p, number, record))
	})
	if progress.Paused, progress.CaughtUp = paused, !walk.Waits() && l.mark.packets >= l.term.First; resume > 0 && len(into) == had {
		return into, &GapError{l.cursorAt(resume)}
	}
	return into, nil
}

// sift finds the urgent updates among those that an earlier release logged, by reading them all.
func (l *replica) sift(progress *Progress, limit int, into []Update) ([]Update, error) {
	walk := &progress.walk
	all, err := l.readAll(&progress.Progress, walk.Seq, int(min(uint64(limit), walk.Unskipped-walk.Seq)), nil)
	if len(all) == 0 {
		return into, err
	}
	last := all[len(all)-1].Cursor.Seq
	mayBeEnd := func(u Update) bool { return u.Label.Subject != "" || distress.Concerns(u.Label, u.Body) }
	for _, update := range slices.DeleteFunc(all, func(u Update) bool { return !u.Urgent && (!walk.WithEnds || !mayBeEnd(u)) }) {
		l.history.urgent.Gave(walk, update.Cursor.Seq)
		into = append(into, update)
	}
	walk.Seq, progress.Paused = last, true
	return into, nil
}
