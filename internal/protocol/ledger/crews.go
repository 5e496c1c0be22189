package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
)

func (h host) Members() (listed []site.Member, unlisted []site.ID) {
	keys := h.l.keys
	return keys.Members(keys.Roster...), keys.Roster[len(keys.Roster)-keys.Unlisted():]
}

func (h host) HasLeft(m *site.Member) bool { return h.l.keys.Shuns(m) }

func (h host) IsAppointed(m *site.Member) bool {
	return m.ID == site.PostID || m.ID == h.l.me.ID || slices.ContainsFunc(h.l.keys.Appointees(), func(a site.Member) bool { return a.SignKey.Equal(m.SignKey) })
}

// Observers lists the members that this post's state marks so. While it cannot be sure, those known before stay.
func (l *Ledger) Observers(before []site.ID) []site.ID { return l.desk.Observers(before) }

// RosterChanges is empty on any node but the post. It has nobody off duty while the post cannot be sure of that.
func (l *Ledger) RosterChanges(now time.Duration) site.Changes { return l.desk.RosterChanges(now) }
