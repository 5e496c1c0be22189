package offers

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// A restart changes when an offer is answered, and never the answer, unless that is marked. So an offer is turned away for a retry while
// its answer depends on what the post has yet to read, or on an update that waits. See journal/answers-wait-for-the-table.md.

// urgentPatience is how long orders wait so. They then go marked: for everybody, or with no verdict. A call for help never waits.
const urgentPatience = 2 * time.Second

// retry is an error that only time mends.
type retry struct{ error }

var errTableUnread = retry{errors.New("the post is reading its state")}

// wait is shared by the orders that lack the same thing. The zero value has not begun.
type wait struct{ until time.Duration }

func (d *Desk) waits(now time.Duration, w *wait) bool {
	if d.accepted.Packets < d.term.First { // the post reads only up to the mark, and the order would stop there too
		*w = wait{}
	}
	w.until = cmp.Or(w.until, now+urgentPatience)
	return now < w.until
}

// awaitsTable is true while the table is loading, of any offer that needs it for a verdict, for a call sign, or to tell whether it ends an order.
func (d *Desk) awaitsTable(now time.Duration, offer *Offer) bool {
	label := offer.Label
	switch {
	case label.Subject == "" && label.Sender == "":
		return false
	case !d.Subjects.IsLoading():
		d.forTable = wait{}
		return false
	case label.Sender != "":
		return !offer.Urgent && distress.Of(offer.Body) == distress.None
	case offer.Urgent || packet.IsCommand(label.Subject):
		isAnswer := label.To != "" && strings.HasPrefix(label.Subject, packet.SeenPrefix) // which shows its caller's call sign
		return (isAnswer || label.Removes || !label.Stamp.IsZero()) && d.waits(now, &d.forTable)
	}
	return true
}

// A ticket's claims say which offers' answers depend on it while it waits. Beside these there is site.Claim.
const (
	anyChange = site.RosterPrefix
	orderOn   = "order/" // and its subject
)

func claimsOf(t *ticket) (claims []string) {
	if !t.isOfRoster && !t.Urgent {
		return nil
	}
	label, value, _ := t.CutLabel()
	if t.isOfRoster {
		return []string{anyChange, site.Claim(label.Subject, string(value))}
	} else if label.Subject != "" && !label.Removes {
		return []string{orderOn + label.Subject}
	}
	return nil
}
