package standing

import (
	"slices"
	"strings"
)

// Order is an urgent update of some subject.
type Order struct {
	Mark
	Text            string
	Shared, Removes bool
}

const mostQuoted = 20

// Cancelled has the words of the orders that a removal of their subject ends. If they had ended already, it has the last one's.
func Cancelled(removal Mark, ofSubject []Order) string {
	earlier := slices.DeleteFunc(slices.Clone(ofSubject), func(o Order) bool { return !o.Untimed().Before(removal) && !removal.Superseded })
	slices.SortFunc(earlier, func(a, b Order) int { return b.Untimed().Compare(a.Untimed()) })
	var texts []string
	for _, o := range earlier {
		if len(texts) > 0 && (o.Removes || !o.Shared) {
			break
		} else if len(texts) == mostQuoted {
			texts = append(texts, "…")
			break
		} else if !o.Removes {
			texts = append(texts, o.Text)
		}
	}
	slices.Reverse(texts)
	return strings.Join(texts, "\n")
}
