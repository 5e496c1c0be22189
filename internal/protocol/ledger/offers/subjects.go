package offers

import (
	"iter"
	"strings"
	"time"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/table"
)

// Subjects is the post's table. See pager.Pager.
type Subjects interface {
	Reserve(now time.Duration, subject string, size int, need table.Need) (wait bool, full error)
	Holder(subject string, packets uint64) (_ packet.Entry, known bool)
	Held(subject string) (_ table.Entry, isSure bool)
	HeldUnder(prefix string) (_ []table.Entry, isSure bool)
	IsLoading() bool
	HasLost() bool
	IsFarBehind() bool
	MayBeUrgent(subject string) bool
	MayHaveForgotten(packet.Stamp) bool
	Unsettled(onlyDisputed bool) iter.Seq[string]
	Surplus() []table.Entry
}

// awaitsHole reports that a stranded update must wait for packets which may hold a later one of its subject.
// If no node in reach has those, it goes Unjudged where it can, and each node that gets them judges it for its own state.
func (d *Desk) awaitsHole(now time.Duration, t *ticket) bool {
	events := d.echoes.events
	end, hasRival := events.HoleFor(t.Record)
	if end == 0 {
		return false
	} else if !t.isStamped && !d.node.HolesAreFinal(now) && events.HidesKey(now, t.Record) {
		return true
	}
	label, _, _ := t.CutLabel()
	if holder, known := d.Subjects.Holder(label.Subject, end); known {
		events.AddHidden(holder)
		return false
	}
	if events.Supersedes(t.Record, t.claimed, 0) || d.node.HolesAreFinal(now) {
		return false
	}
	t.Unjudged = true
	return hasRival || d.node.Mending() || !t.isStamped && events.IsReused(t.Publisher) // a table would go by its counters
}

// Restate queues a second copy of each update that has proved later than the retry which replaced it. It reports that none is left to queue or to pack.
func (d *Desk) Restate(now time.Duration) (done bool) {
	events := d.echoes.events
	return events == nil || events.Restate(now, func(r packet.Record) bool {
		label, _, _ := r.CutLabel()
		t := &ticket{Record: r, done: ignoreOutcome, offeredAt: now, isStamped: !label.Stamp.IsZero()}
		if load := d.RescueLoad(); 2*load.Waiting >= float64(max(load.Room, 1)) || d.awaitsHole(now, t) {
			return false
		}
		d.enqueue(t, d.node.Holds())
		return true
	}) && d.recovered == 0
}

// awaitsFirstCopy is for what may be a retry of an update on a branch that is being brought back, and would replace another publisher's.
// One under a key of its own waits, for retryPatience in all. Any other goes with no verdict, since a feed or an order must not wait.
// So does all such while a promotion lacks the answer of a tablet, which may have a branch that nobody here knows of.
func (d *Desk) awaitsFirstCopy(now time.Duration, t *ticket, label packet.Label) bool {
	if !t.mayRepeat || t.isStamped || label.Subject == "" || label.Sender != "" {
		return false
	}
	coming, _ := d.node.KnownBranches()
	if !coming && !d.node.WentWithout(now) {
		return false
	} else if held, _ := d.Subjects.Held(label.Subject); held != "" && held.Publisher() == t.Publisher {
		return false
	}
	t.Unjudged = true
	return coming && t.Counter == 1 && !t.Urgent && !packet.IsCommand(label.Subject) && d.firstCopies.lasts(now)
}

// refuseSubject reports whether the table has no room for t, and if so answers it.
func (d *Desk) refuseSubject(now time.Duration, t *ticket, offer Offer) bool {
	if offer.Label.Subject == "" || offer.Label.Removes || t.Unnumbered {
		return false
	}
	switch wait, full := d.Subjects.Reserve(now, offer.Label.Subject, len(t.Body), d.needOf(now, offer)); {
	case wait:
		d.turnAway(now, t, d.busy("the post is finding out whether it has room for more subjects"))
	case full == nil:
		return false
	case offer.MayLoseLabel || t.isTry:
		t.Labelled, t.Body, t.remark = false, offer.Body, full.Error()
		t.Record, _ = t.WithLabel(offer.Label.WithoutSubject()) // which is never too long
		return false
	default:
		d.refuseForGood(now, t, Outcome{Reason: full.Error()})
	}
	return true
}

func (d *Desk) needOf(now time.Duration, offer Offer) table.Need {
	switch label := offer.Label; {
	case packet.IsCommand(label.Subject) || d.namesACrew(now, label.Subject, offer.Body):
		return table.Command
	case offer.Urgent || label.Sender != "" && distress.Of(offer.Body) != distress.None:
		return table.Urgent
	case offer.MayLoseLabel:
		return table.Optional
	}
	return table.Routine
}

// namesACrew tells the dispatcher's word on whose a device is from a feed that has the same prefix.
func (d *Desk) namesACrew(now time.Duration, subject string, value []byte) bool {
	if !strings.HasPrefix(subject, packet.DevicePrefix) || len(value) > 2*site.MaxName {
		return false
	}
	directory, name := d.directory(now), site.CleanName(string(value))
	_, isShown := site.CutShown(name, directory.Knows)
	return isShown || directory.Knows(name) || site.CheckName(name) == nil && (directory.IsUnsure() || len(d.node.Unlisted()) > 0)
}

// bodyEnds is the part of isEnd that reads the whole body, which must not be done for each piece.
func bodyEnds(r packet.Record) bool {
	if r.Urgent || r.Bulk {
		return false
	} else if !r.Labelled {
		return distress.MayRemoveAReport(r.Body)
	}
	label, body, _ := r.CutLabel()
	return label.Sender != "" && distress.Of(body) != distress.None || label.Sender == "" && distress.MayRemoveAReport(body)
}

// isEnd picks the routine updates that a screen must have read before it sounds an order, or the post before it lists the calls for help.
func (d *Desk) isEnd(now time.Duration, r packet.Record, byBody bool) bool {
	if r.Urgent || r.Bulk || r.Echo || r.Unnumbered {
		return false
	} else if byBody || !r.Labelled {
		return byBody
	}
	label, body, _ := r.CutLabel()
	switch {
	case packet.IsCommand(label.Subject) && !isChange(label.Subject), d.namesACrew(now, label.Subject, body):
		return true
	case r.Superseded || label.Subject == "":
		return false
	case strings.HasPrefix(label.Subject, packet.DevicePrefix):
		if held, _ := d.Subjects.Held(label.Subject); held != "" {
			if _, value, _ := held.Record().CutLabel(); d.namesACrew(now, label.Subject, value) {
				return true
			}
		}
	}
	return d.Subjects.MayBeUrgent(label.Subject)
}

// HasUrgent reports that an urgent update waits for admission.
func (d *Desk) HasUrgent() bool { return len(d.queues) > 0 && d.queues[0].urgent > 0 }
