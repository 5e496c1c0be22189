package cotin

import (
	"bytes"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

const (
	// An event stays in the state for at least leastLife. An alert, chat or deletion stays for noticeLife after it is stale.
	leastLife, noticeLife = time.Second, 24 * time.Hour
	longestLife           = 10 * 365 * 24 * time.Hour
	// alertsOwnUID ends a uid that ATAK uses for nothing but an alert. A tracker may go on to report its position under any other.
	alertsOwnUID = "-9-1-1"
)

// labelOf keeps apart the events of one uid that do not replace each other. Its expiry is a span by the sender's own clock, which may be wrong.
func labelOf(update []byte) tidecast.Label {
	e, err := cot.Parse(update)
	if err != nil {
		return tidecast.Label{}
	}
	label := tidecast.Label{Subject: "cot/" + e.Subject(), Expires: min(max(e.Stale.Sub(e.Time), leastLife), longestLife)}
	if isDated(e, e.Arrived) {
		label.Trailer = cot.StampBytes
	}
	if e.Disconnects != "" {
		label.Subject += "/lost"
	} else if e.IsEmergency() && !strings.HasSuffix(e.UID, alertsOwnUID) {
		label.Subject += "/alert"
	}
	if len(e.To) > 0 {
		label.Subject += "/to/" + strings.Join(e.To, ",")
	}
	if e.IsUrgent() || e.Subject() != e.UID {
		label.Expires += noticeLife
	} else if e.Archived {
		label.Expires = 0
	}
	return label
}

func (n *namedSender) labelNamed(e *namedEvent, named []byte) tidecast.Label {
	_, update, _ := bytes.Cut(named, []byte(" "))
	label := n.LabelWithin(update, len(named))
	n.Lock()
	defer n.Unlock()
	label.Heard = e.Heard
	return label
}
