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

// kin is the heading of a crew's reports about one thing, or of a photo and the notes that it belongs to.
func (r *report) kin() string {
	if r.Photo != "" && r.Kind != crew.SOS {
		return "\nphoto " + r.Photo + r.Sender
	}
	return "\nuid " + r.ID
}

func (e entry) headings() (all []string) {
	if e.Subject != "" {
		all = append(all, e.Subject)
	}
	if !e.Until.IsZero() || e.Behind != "" {
		all = append(all, restless)
	}
	if e.Report != nil {
		if all = append(all, e.Report.kin()); e.Report.Kind == crew.SOS {
			all = append(all, callsOf(e.Report.Sender))
		}
	}
	return all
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
