package cotin

import (
	"bytes"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
)

const (
	// An event stays in the state for at least leastLife. An alert, chat or deletion stays for noticeLife after it is stale.
	leastLife, noticeLife = time.Second, 24 * time.Hour
	longestLife           = 10 * 365 * 24 * time.Hour
)

// labelOf gives the expiry as a span by the sender's own clock, which may be wrong.
func labelOf(update []byte) tidecast.Label {
	e, err := cot.Parse(update)
	if err != nil || e.Passed {
		return tidecast.Label{}
	}
	label := tidecast.Label{Subject: e.Label(), Expires: min(max(e.Stale.Sub(e.Time), leastLife), longestLife)}
	if isDated(e, e.Arrived) {
		label.Trailer = cot.StampBytes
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
	label.Heard, label.Trailer, label.Stamp = e.Heard, max(label.Trailer, e.Trailer), e.Stamp
	return label
}
