package ledger

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/store"
)

// These are for the uplink, which brings tablets' reports to the post and looks for them in the stream.

// HasRead reports that this is the post, and that it knows all the accepted updates from that packet on. It must also know those that its disk has
// only failed to read: a report that is sent again under its key may be older than its sender knows.
func (l *Ledger) HasRead(from uint64) bool {
	isUnread := func(s store.Span) bool { return l.index().Unread(s.From, s.To) }
	return l.post != nil && !slices.ContainsFunc(l.log.Doubtful(), isUnread) && !l.index().Unread(min(from, l.mark.packets), l.mark.packets)
}

// LastMark is the term and the count of packets in the latest mark that the node has heard, however few of those it holds.
func (l *Ledger) LastMark() packet.Origin {
	return packet.Origin{Term: l.mark.Term, Seq: l.mark.Packets}
}

// SharedPackets is how many of the packets under such a mark are known to be in the node's history.
func (l *Ledger) SharedPackets(mark packet.Origin) uint64 {
	return l.terms.Reach(l.term, mark.Term, mark.Seq)
}

// TermStart is the first packet of the term that the node leads.
func (l *Ledger) TermStart() uint64 { return l.term.First }

// StampOf is that of a subject's value in the node's state, or zero.
func (l *Ledger) StampOf(subject string) packet.Stamp {
	if e := l.keeper.Table.Get(subject); e != "" {
		return e.Stamp()
	}
	return packet.Stamp{}
}

// ReadablePackets is how far the stream is both held and marked.
func (l *Ledger) ReadablePackets() uint64 { return l.reading.Packets }

// HeldRun is the first stretch of packets, at or after from, that the node holds. It is empty if there is none.
func (l *Ledger) HeldRun(from uint64) (first, end uint64) {
	if l.term == nil {
		return 0, 0
	}
	return l.history.glances.Run(from)
}

// Ends yields the last pieces of the updates that end in such a packet, if the node can read it.
func (l *Ledger) Ends(n uint64) iter.Seq2[Cursor, packet.Piece] {
	return func(yield func(Cursor, packet.Piece) bool) {
		raw := l.Packet(n, nil)
		if raw == nil && l.term != nil { // what is fetched for a reader may be only in memory
			raw = l.history.glances.Packet(n, nil)
		}
		p, err := packet.Parse(raw)
		if err != nil {
			return
		}
		for seq, record := range p.Ends() {
			if !yield(Cursor{Site: l.me.Site, Term: p.Term, Seq: seq}, record) {
				return
			}
		}
	}
}

// UpdateAt is an accepted update, if the node can read it.
func (l *Ledger) UpdateAt(seq uint64) (u Update, known bool) {
	l.readAt(seq, func(p packet.Packet, record packet.Record) { u, known = l.update(p, seq, record), true })
	return u, known
}

func (l *Ledger) readAt(seq uint64, found func(packet.Packet, packet.Record)) {
	if seq > 0 && seq <= l.reading.Updates {
		l.reading.Read(seq-1, 1, func(p packet.Packet, number uint64, record packet.Record) {
			if number == seq {
				found(p, record)
			}
		})
	}
}

// HasLeft reports that a place is on a branch which the node's history has left.
func (l *Ledger) HasLeft(at Cursor) bool { return l.term != nil && l.cursorAt(at.Seq) != at }

// Withholds reports that a place is a revoked post's, whose update no ruling has let back into the stream.
func (l *Ledger) Withholds(at Cursor) bool {
	limit, suspect := l.terms.Limit(at.Term)
	return suspect && at.Seq > limit.Updates && l.HasLeft(at)
}

// IsDismissed reports that the operator has chosen to leave such a place out.
func (l *Ledger) IsDismissed(at Cursor) bool {
	shown, dismissed := l.keys.LastDismissed(at.Term)
	return dismissed && at.Seq <= shown.To.Updates
}

// SawFounding reports that this run was there when the site began, so that the member has had no other disk.
func (l *Ledger) SawFounding() bool {
	return l.election.SawFounding || l.post != nil && l.term.Term.Count == 1
}

// Shuns reports that a member is revoked.
func (l *Ledger) Shuns(member *site.Member) bool { return l.keys.Shuns(member) }

// PostKeys are those of the post that this node follows, or nil. Only that post has the secret.
func (l *Ledger) PostKeys() (key ed25519.PublicKey, secret ed25519.PrivateKey) {
	if l.post != nil {
		secret = l.keys.PostSecret(l.term.Term)
	}
	if l.term != nil && !l.keys.Ended(l.term.Term) {
		key = l.keys.PostKey(l.term.Term)
	}
	return key, secret
}
