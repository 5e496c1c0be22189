package livemap

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/runes"
	"golang.org/x/text/unicode/norm"

	"tidecast"
	"tidecast/internal/api/picture"
)

// mostEarlier is how many alerts are listed at a time. A search finds the others.
const mostEarlier = 200

// newest lists the latest of some alerts, the newest first.
func (b *board) newest(most int, chosen func(alert) bool) []alert {
	found := []alert{}
	for _, a := range b.alerts {
		at, _ := slices.BinarySearchFunc(found, a, func(x, y alert) int { return cmp.Or(y.compareInStream(x.mark), cmp.Compare(x.Key, y.Key)) })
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
	// Cancels has the words of the orders that it cancels.
	Cancels string `json:"cancels,omitzero"`
	// Mark is the name to answer a crew's report or a call for help under, and Answers are the post's.
	Mark    tidecast.Name `json:"mark,omitzero"`
	Answers []answer      `json:"answers,omitzero"`
	// Unseen says that it is a call for help which stands, and which nobody has marked.
	Unseen bool `json:"unseen,omitzero"`
	// ForCrew says that it is to ring for this tablet's crew, and not for a dispatcher.
	ForCrew bool `json:"for_crew,omitzero"`
	// Replaced and Expired say how it has ended.
	Replaced bool `json:"replaced,omitzero"`
	Expired  bool `json:"expired,omitzero"`
}

func (a *atlas) list(alerts []alert) []listed {
	if alerts == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	all := make([]listed, len(alerts))
	for i, one := range alerts {
		isExpired := one.Fate == picture.Expired
		all[i] = listed{alert: one, Cursor: a.cursorAt(one.Place), Replaced: one.hasEnded() && !isExpired, Expired: isExpired, ForCrew: one.Own || a.isEarlierPosts(one)}
		if call, isCall := a.callOf(one); isCall {
			all[i].Mark, all[i].Answers, all[i].Unseen = call.Mark, answersOf(call.Answers), len(call.Answers) == 0
		} else if one.Sender != "" {
			all[i].Mark, all[i].Answers = one.Name, answersOf(a.picture.Answers(one.Name))
		}
		if !one.Cancels {
			continue
		} else if removal := a.picture.Look(picture.KeyOfMessage(cmp.Or(one.UID, one.Key))).Words; len(removal) > 0 {
			all[i].Cancels = picture.Quote(a.picture.Cancelled(removal[0].Word), wordsOf)
		}
	}
	return all
}

// isEarlierPosts reports an order that a dispatcher who has moved to this screen had sent from another. On a spare, that is any that is no alarm.
func (a *atlas) isEarlierPosts(one alert) bool {
	if !one.isOrder() || one.Alarm != nil || one.Shared || one.Chat || one.Astray == withdrawn || a.isPost && one.Place[0] >= uint64(a.term) {
		return false
	}
	_, isAnswer := picture.Answered(one.Subject)
	return a.isSpare || isAnswer || one.Removal || strings.HasPrefix(one.Subject, orderSubjects)
}

// earlier lists the alerts that have some words, whether or not they still stand.
func (a *atlas) earlier(words string) []alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	words = plain(strings.TrimSpace(words))
	return a.board.newest(mostEarlier, func(one alert) bool {
		return one.Text != "" && strings.Contains(plain(one.Text), words)
	})
}

// plain has neither capitals nor accents.
func plain(text string) string {
	return strings.ToLower(runes.Remove(runes.In(unicode.Mn)).String(norm.NFD.String(text)))
}
