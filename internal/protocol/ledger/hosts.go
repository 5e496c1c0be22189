package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/store"
)

// host is the ledger as a quorum.Replica, and as the Node of its other parts.
type host struct{ l *Ledger }

func (h host) Term() *lineage.Term                  { return h.l.term }
func (h host) Marked() uint64                       { return h.l.mark.packets }
func (h host) Verifiable() store.Spans              { return h.l.verifiable(h.l.log.Runs) }
func (h host) Save(done store.Done)                 { h.l.saveState(done) }
func (h host) Promised() TermID                     { return h.l.state.promised }
func (h host) Learn(now time.Duration, fact []byte) { h.l.learn(now, nil, fact) }
func (h host) FactsSaved() bool                     { return h.l.facts.AllSaved() }
func (h host) Align(now time.Duration)              { h.l.align(now) }
func (h host) RetryLater(now time.Duration)         { h.l.choresBy(now + diskRetry) }
func (h host) NotLeading() Outcome                  { return h.l.notLeading() }
func (h host) Obstacle(now time.Duration) string    { return h.l.post.obstacle(now) }
func (h host) Holds() int                           { return h.l.post.press.Holds() }

// Mending holds for every hole until it is both accepted and sought in vain. One that no mark covers is filled, or dropped with its term.
func (h host) Mending() bool {
	return h.l.history.backlog.Refilling(0) || h.l.post != nil && h.l.post.press.LostUnmarked()
}

func (h host) Shelved() bool { return len(h.l.shelf.Held()) > 0 }

// SkipOldHistory keeps the whole of any update that the post is yet to accept, since its disk counts as one of the three.
func (h host) SkipOldHistory(packets uint64) uint64 {
	l, marked := h.l, h.l.mark.packets
	if _, grounds := l.keys.Unread(l.term); grounds > 0 { // only the packets say where the sound history ends
		return 0
	}
	p, _ := l.parsed(marked)
	return min(l.history.backlog.PassLong(min(packets, marked)), packet.BlockStart(marked-min(p.Back, marked)))
}

// HolesAreFinal waits for the searches to fail, where the answers leave any doubt.
func (h host) HolesAreFinal(now time.Duration) bool {
	return h.l.election.HeardAll(now) && (h.l.election.HeardInFull() || !h.Mending())
}

// AwaitsBranch is never true before a takeover or a doubt, since a post that resumes with a whole log has all that it ever sent.
func (h host) AwaitsBranch(now time.Duration) bool {
	return (h.l.term.Term.Count > election.Stride || h.l.state.Doubted) && (!h.l.election.HeardAll(now) || h.l.post.rescuer.Stranded() > 0)
}

func (h host) KnownBranches() (coming bool, unclaimed uint64) {
	return h.l.post.rescuer.Stranded() > 0, h.l.Unclaimed()
}

func (h host) HeardAllSince(now, since time.Duration) bool {
	if p := h.l.post; p.calledAt < since {
		p.calledAt = now
		h.l.election.ForgetAnswers()
	}
	return h.l.election.AllHaveEntered(now)
}

func (h host) Rivals() (spare, revoked bool) {
	return slices.ContainsFunc(h.l.keys.Appointees(), func(m site.Member) bool { return m.ID != h.l.me.ID }), h.l.keys.Revocations() > 0
}

func (h host) TimeOfDay() time.Time {
	if h.l.wallClock == nil {
		return time.Time{}
	}
	return h.l.streamTime(h.l.wallClock())
}

func (h host) LogTerm() TermID {
	term, _ := h.l.lastTerm()
	return term
}

func (h host) Index(now time.Duration, packets uint64) bool {
	return h.l.index().ReadUpTo(now, packets) && h.l.peruse(packets)
}

func (h host) Neighbours() (ids []site.ID) {
	for _, n := range h.l.neighbours {
		ids = append(ids, n.id)
	}
	return ids
}

func (h host) PeerAt(port control.Port) site.ID { return h.l.byPort[port].id }

func (h host) Tell(port control.Port, subject uint64, raw []byte, urgency control.Urgency) {
	h.l.tell(h.l.byPort[port], subject, raw, urgency)
}

func (h host) Flood(except control.Port, raw []byte) { h.Spread(except, 0, raw, control.Now) }

func (h host) Spread(except control.Port, subject uint64, raw []byte, urgency control.Urgency) {
	for _, n := range h.l.neighbours {
		if n.port != except {
			h.l.tell(n, subject, raw, urgency)
		}
	}
}

func (h host) SaveSoon(now time.Duration) {
	h.l.state.stale = true
	h.l.choresBy(now + lazyMarkSave)
}

func (h host) SaveNext(now time.Duration) {
	h.l.state.stale = true
	h.l.choresBy(now)
}

func (h host) ShelvedPacket(branch TermID, n uint64) []byte { return h.l.shelf.Packet(branch, n) }

func (h host) Panel() panel.Members { return h.l.clerk.Newest().Members }
func (h host) Disk() message.Disk   { return h.l.state.Disk }
