package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/offers"
	"tidecast/internal/protocol/uplink/try"
)

func (h host) Listed() []site.Member     { return h.l.keys.Members(h.l.keys.Roster...) }
func (h host) RosterRevision() int       { return h.l.keys.Rosters }
func (h host) ReviewBy(at time.Duration) { h.l.reviewPostBy(at) }

func (h host) Unlisted() []site.ID {
	keys := h.l.keys
	return keys.Roster[len(keys.Roster)-keys.Unlisted():]
}

func (h host) AuthorOf(proof string) (site.Member, bool) {
	if author, _, _ := try.NewNotary(h.l.me, h.l.notary.Verify).Peek([]byte(proof)); author != nil {
		return author.Member, true
	}
	return site.Member{}, false
}

func (h host) UrgentIn(n uint64) (found []offers.Urgent, quiet uint64, isRead bool) {
	orders, quiet, isRead, _ := h.l.OrdersIn(n)
	for _, u := range orders {
		found = append(found, offers.Urgent{Name: u.Name, Label: u.Label, Superseded: u.Superseded})
	}
	return found, quiet, isRead
}

// WentWithout stays false once all have answered, though the post may ask them again for other reasons.
func (h host) WentWithout(now time.Duration) bool {
	p := h.l.post
	p.allAreBack = p.allAreBack || !slices.ContainsFunc(p.PassedOver, func(id site.ID) bool { return !h.l.keys.Revoked(id) }) || h.l.election.HeardAll(now)
	return !p.allAreBack
}

func (h host) HasLeft(m *site.Member) bool { return h.l.keys.Shuns(m) }

func (h host) IsAppointed(m *site.Member) bool {
	return m.ID == site.PostID || m.ID == h.l.me.ID || slices.ContainsFunc(h.l.keys.Appointees(), func(a site.Member) bool { return a.SignKey.Equal(m.SignKey) })
}

// Observers lists the members that this post's state marks so. While it cannot be sure, those known before stay.
func (l *Ledger) Observers(before []site.ID) []site.ID { return l.desk.Observers(before) }

// RosterChanges is empty on any node but the post. It has nobody off duty while the post cannot be sure of that.
func (l *Ledger) RosterChanges(now time.Duration) site.Changes { return l.desk.RosterChanges(now) }

// Naming is for an update under site.RosterPrefix.
func (u Update) Naming() site.Naming {
	if u.Label.Removes {
		return site.Naming{Subject: u.Label.Subject, Seq: u.Cursor.Seq}
	}
	return site.Naming{Subject: u.Label.Subject, Value: string(u.Body), Seq: u.Cursor.Seq}
}

// MayReadCrews is false while a reader of the table would take links from the history that the node is fetching.
func (l *Ledger) MayReadCrews() bool { return l.Leads() || l.term != nil && !l.Behind() }
