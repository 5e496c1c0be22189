package watch

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/admit"
)

const troubleTag = 2

// SetTrouble adds nothing if there is none.
func (r *Report) SetTrouble(trouble admit.Trouble) {
	r.Added = r.Added.WithNumber(troubleTag, uint64(trouble))
}

// Trouble says why the tablet, though behind, asks nothing of the post.
func (r *Report) Trouble() admit.Trouble { return admit.Trouble(r.Added.Field(troubleTag).Number) }

// IsSick reports a lag that is the doing of the tablet or of a strained relay, and not of its links.
func (r *Report) IsSick() bool {
	return r.Flags&Lagging != 0 && (r.Trouble() == admit.Starved || r.Trouble() == admit.Slack)
}

// Troubled lists the tablets that last reported some, furthest behind first. It passes over those in except.
func (w *Watch) Troubled(now time.Duration, except []site.ID) (troubled []*Contact) {
	for id, c := range w.heard {
		if c.Trouble() != admit.NoTrouble && c.Trouble() != admit.Strained && id != w.id && w.contact(id) != nil && !c.Silent(now) && !slices.Contains(except, id) {
			troubled = append(troubled, c)
		}
	}
	slices.SortFunc(troubled, func(a, b *Contact) int { return cmp.Or(cmp.Compare(b.Behind, a.Behind), cmp.Compare(a.ID, b.ID)) })
	return troubled
}

// StrainedBeside lists a tablet's neighbours that are starved, but keep up themselves.
func (w *Watch) StrainedBeside(now time.Duration, tablet *Contact) (relays []site.ID) {
	for _, link := range tablet.Links {
		if c := w.contact(link.Peer); c != nil && c.Trouble() == admit.Strained && !c.Silent(now) {
			relays = append(relays, link.Peer)
		}
	}
	return relays
}
