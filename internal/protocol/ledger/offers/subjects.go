package offers

import "time"

// Subjects is the post's table. See pager.Pager.
type Subjects interface {
	Reserve(now time.Duration, subject string, size int, optional bool) (wait bool, full error)
}

// refuseSubject reports whether the table has no room for t, and if so answers it.
func (d *Desk) refuseSubject(now time.Duration, t *ticket, offer Offer) bool {
	if offer.Label.Subject == "" || offer.Label.Removes {
		return false
	}
	switch wait, full := d.Subjects.Reserve(now, offer.Label.Subject, len(t.Body), offer.MayLoseLabel); {
	case wait:
		d.turnAway(now, t, d.busy("the post is finding out whether it has room for more subjects"))
	case full == nil:
		return false
	case offer.MayLoseLabel:
		t.Labelled, t.Body, t.unlabelled = false, offer.Body, full.Error()
		t.Record, _ = t.WithLabel(offer.Label.WithoutSubject()) // which is never too long
		return false
	default:
		d.refuseForGood(now, t, Outcome{Reason: full.Error()})
	}
	return true
}

// HasUrgent reports that an urgent update waits for admission.
func (d *Desk) HasUrgent() bool { return len(d.queues) > 0 && d.queues[0].urgent > 0 }
