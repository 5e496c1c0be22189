package livemap

import (
	"cmp"
	"slices"
	"strings"
)

// mostEarlier is how many alerts are listed at a time. A search finds the others.
const mostEarlier = 200

// newest lists the latest of some alerts, the newest first.
func (b *board) newest(most int, chosen func(alert) bool) []alert {
	found := []alert{}
	for _, a := range b.alerts {
		at, _ := slices.BinarySearchFunc(found, a, func(x, y alert) int { return cmp.Or(y.Place.compare(x.Place), cmp.Compare(x.Key, y.Key)) })
		if at < most && chosen(a) {
			found = slices.Insert(found, at, a)
			found = found[:min(len(found), most)]
		}
	}
	return found
}

// listed is an alert as the page gets it.
type listed struct {
	alert
	// Cursor is where it was first accepted.
	Cursor string `json:"cursor"`
	// Cancels has the words of the order that it cancels.
	Cancels string `json:"cancels,omitzero"`
}

func (a *atlas) list(alerts []alert) []listed {
	if alerts == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	cancelled := map[string][]alert{}
	for _, one := range alerts {
		if one.Removal {
			cancelled[one.Subject] = nil
		}
	}
	for _, one := range a.board.alerts {
		if others, wanted := cancelled[one.Subject]; wanted && !one.Removal {
			cancelled[one.Subject] = append(others, one)
		}
	}
	all := make([]listed, len(alerts))
	for i, one := range alerts {
		var last alert
		for _, order := range cancelled[one.Subject] {
			if one.Removal && order.before(one.mark) && last.before(order.mark) {
				last = order
			}
		}
		all[i] = listed{one, one.Place.cursor(a.board.cursor), last.Text}
	}
	return all
}

// earlier lists the alerts that have some words, whether or not they still stand.
func (a *atlas) earlier(words string) []alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expireAlerts()
	words = strings.ToLower(strings.TrimSpace(words))
	found := a.board.newest(mostEarlier, func(one alert) bool {
		return one.Text != "" && one.Astray != superseded && strings.Contains(strings.ToLower(one.Text), words)
	})
	for i, one := range found {
		found[i].Replaced = one.Replaced || a.isReplaced(one.Subject, one.mark)
	}
	return found
}
