package livemap

import (
	"slices"

	"tidecast/internal/api/crew"
)

// index has the keys of the entries under each heading: a subject of the post's, or one of those below, which no subject can be.
type index map[string]map[string]bool

// restless is the heading of the entries that may come or go though their subjects do not change.
const restless = "\nrestless"

func callsOf(sender string) string { return "\ncalls " + sender }

// kin is the heading of a crew's reports about one thing.
func (r *report) kin() string { return "\nuid " + r.ID }

// photos is the heading of the photos that a report is or names, and captions that of the notes which name them.
func (r *report) photos() string   { return "\nphotos " + r.Photo + r.Sender }
func (r *report) captions() string { return "\ncaptions " + r.Photo + r.Sender }

func (e entry) headings() (all []string) {
	if e.Subject != "" {
		all = append(all, e.Subject)
	}
	if !e.Until.IsZero() || e.Behind != "" {
		all = append(all, restless)
	}
	r := e.Report
	if r == nil {
		return all
	} else if r.Kind == photo {
		all = append(all, r.photos())
	} else if r.Photo != "" {
		all = append(all, r.captions())
	}
	if r.Kind == crew.SOS {
		all = append(all, callsOf(r.Sender))
	}
	return append(all, r.kin())
}

// move leaves alone a heading that stays, so that its keys can be ranged over meanwhile.
func (x index) move(key string, from, to entry) {
	kept := to.headings()
	for _, heading := range kept {
		if x[heading] == nil {
			x[heading] = map[string]bool{}
		}
		x[heading][key] = true
	}
	for _, heading := range from.headings() {
		if slices.Contains(kept, heading) {
			continue
		} else if delete(x[heading], key); len(x[heading]) == 0 {
			delete(x, heading)
		}
	}
}
