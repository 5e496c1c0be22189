package livemap

import (
	"strings"
	"time"
)

// subjectKey begins the key of a subject's latest update, which is kept as a removal of all that the earlier ones showed.
const subjectKey = "subject "

// tenure says how long a feature or an alert lasts: until its subject's next update, or its expiry.
type tenure struct {
	Subject string    `json:"subject,omitzero"`
	Until   time.Time `json:"until,omitzero"`
}

// tenureOf also reports whether the update ends its subject's earlier ones. A bridge's does not, and never expires:
// one topic may carry many features, and a silent unit's last place is needed. Nor may a crew's next report hide its SOS.
func tenureOf(u update, c content) (t tenure, replaces bool) {
	if u.Subject == "" || u.Sender != "" {
		return t, false
	}
	bridged := c.event != nil && strings.HasPrefix(u.Subject, "cot/"+c.event.Subject()) || c.envelope != nil && strings.HasPrefix(u.Subject, "mqtt/")
	if t.Subject = u.Subject; u.Expires > 0 && !bridged {
		t.Until = u.Time.Add(time.Duration(u.Expires * float64(time.Second)))
	}
	return t, !bridged
}

func (a *atlas) isReplaced(subject string, m mark) bool {
	return subject != "" && m.Place.compare(a.state.Features[subjectKey+subject].Place) < 0
}

// lastWord lets a unit keep its last place when its subject's next update has no GPS fix.
func (e entry) lastWord() mark {
	if e.Doubt != nil && e.Doubt.Why == noFix {
		return e.Doubt.mark
	}
	return e.mark
}

// endEarlier takes away what the updates of a subject before this one showed.
func (a *atlas) endEarlier(u update) {
	if m := (mark{Seq: u.Seq, Place: u.place()}); !a.isReplaced(u.Subject, m) {
		a.put(subjectKey+u.Subject, entry{mark: m, Removed: true})
	}
	for key := range a.bySubject[u.Subject] {
		if e := a.state.Features[key]; a.isReplaced(u.Subject, e.lastWord()) {
			a.put(key, entry{mark: e.mark, Removed: true})
		}
	}
	for key := range a.board.standing {
		if order := a.board.alerts[key]; order.Subject == u.Subject && order.Astray != withdrawn && a.isReplaced(u.Subject, order.mark) {
			order.Replaced = true
			a.board.put(order)
		}
	}
}

func (a *atlas) noteTime(s nodeStatus) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.Clock.Note(s.Delivered, s.PostTime)
	a.learnName(s.Name)
}

// expire also brings back what a post's wrong clock took away.
func (a *atlas) expire() {
	for key, e := range a.state.Features {
		if !e.Until.IsZero() && e.Feature != nil && e.Removed != a.state.Clock.HasPassed(e.Until) && (!e.Removed || a.drawn < a.mostDrawn) {
			a.revision++
			e.Removed = !e.Removed
			a.put(key, e)
		}
	}
	a.expireAlerts()
	a.forgetRemovals()
}

func (a *atlas) expireAlerts() {
	for _, order := range a.board.alerts {
		if order.Expired != a.state.Clock.HasPassed(order.Until) {
			a.revision++
			order.Expired, a.alertsRevision = !order.Expired, a.revision
			order.Replaced = order.Replaced || a.isReplaced(order.Subject, order.mark)
			a.board.show(order)
		}
	}
}

// forPage leaves out what only the file needs.
func (c changes) forPage() changes {
	for key, e := range c.Features {
		if strings.HasPrefix(key, subjectKey) {
			delete(c.Features, key)
		} else if e.Removed && !e.Until.IsZero() {
			e.Feature = nil
			c.Features[key] = e
		}
	}
	return c
}
