package offers

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

const (
	// The roster's changes are read again after changesLife, or sooner if some were unread, and whenever the post has numbered one.
	changesLife, unsureLife = time.Second, 50 * time.Millisecond
	// An addressed order waits up to changesPatience for a post that cannot read them all, and is then for everybody.
	changesPatience = 2 * time.Second
)

var errChangesUnread = errors.New("the post is reading the crews' call signs and teams")

// remarkOn tells a publisher that its addressed order has gone to everybody. It is empty for any other update.
func remarkOn(r packet.Record) string {
	if label, _, _ := r.CutLabel(); label.IsForUnknown() {
		return "it has gone to EVERY crew: the post cannot read all of the call signs and teams, so it could not check the names or tell whom they mean"
	}
	return ""
}

// changes is what the state says of the roster.
type changes struct {
	site.Changes
	until time.Duration
	// patientUntil is zero unless an order has had to wait since the post was last sure of them.
	patientUntil time.Duration
}

// RosterChanges is empty outside a term.
func (d *Desk) RosterChanges(now time.Duration) site.Changes {
	if c := &d.changes; d.term != nil && now >= c.until {
		if c.Changes, c.until = d.readChanges(""), now+unsureLife; !c.Unsure {
			c.until, c.patientUntil = now+changesLife, 0
		}
	}
	return d.changes.Changes
}

// readChanges takes those whose subjects end so.
func (d *Desk) readChanges(ending string) site.Changes {
	held, isSure := d.Subjects.HeldUnder(site.RosterPrefix)
	read := site.Changes{Unsure: !isSure}
	for _, e := range held {
		if strings.HasSuffix(e.Subject(), ending) {
			label, value, _ := e.Record().CutLabel()
			read.Set(label.Subject, string(value))
		}
	}
	return read
}

// Observers reads them afresh, given those known before, which are all that it has outside a term.
func (d *Desk) Observers(before []site.ID) []site.ID {
	if d.term == nil {
		return before
	}
	roles := d.readChanges("/" + site.RoleField)
	if roles.IsEmpty() && len(before) == 0 {
		return nil
	}
	members, _ := d.node.Members()
	return roles.Observers(members, before, d.node)
}

// address adds to an offer's label what the roster says just now: a report's call sign, or whom an order is for.
// A cancellation is for those who had the order. In doubt it is for everybody.
func (d *Desk) address(now time.Duration, offer *Offer) (err error) {
	switch label := &offer.Label; {
	case d.term == nil:
	case label.Sender != "":
		if sign := d.RosterChanges(now).CallSign(label.Sender); sign != label.Sender {
			label.CallSign = cmp.Or(label.CallSign, sign)
		}
	case label.To != "" && !offer.Urgent:
		return errors.New("only an urgent update can be addressed")
	case strings.HasPrefix(label.Subject, site.RosterPrefix) && !label.Removes:
		members, _ := d.node.Members()
		return d.RosterChanges(now).Check(label.Subject, string(offer.Body), members, d.node)
	case label.To != "" && strings.HasPrefix(label.Subject, packet.SeenPrefix):
		return d.addressAnswer(now, label)
	case label.To != "":
		label.For, err = d.addressed(now, *label)
	case offer.Urgent && label.Removes:
		if held, isSure := d.Subjects.Held(label.Subject); isSure && held.IsUrgent() {
			order, _, _ := held.Record().CutLabel()
			label.For = order.For
		}
	}
	return err
}

// addressAnswer goes by a call's sender, whoever now has that name as a call sign. It adds the name that people are to see.
func (d *Desk) addressAnswer(now time.Duration, label *packet.Label) error {
	members, _ := d.node.Members()
	names := label.To.Names()
	at := slices.IndexFunc(members, func(m site.Member) bool { return site.SameName(m.Name, names[0]) && !d.node.HasLeft(&m) })
	if len(names) > 1 {
		return errors.New("an answer goes only to the tablet that called: send the others an order")
	} else if at < 0 {
		return fmt.Errorf("%q is revoked, or this post's roster.key has no tablet that was enrolled under that name", names[0])
	}
	label.For = packet.MembersOf([]site.ID{members[at].ID})
	if sign := d.RosterChanges(now).CallSign(members[at].Name); sign != members[at].Name {
		label.CallSign = sign
	}
	return nil
}

// addressed takes members that are newer than the post's roster to be in every team, since it cannot know that they are not.
func (d *Desk) addressed(now time.Duration, label packet.Label) (packet.Members, error) {
	members, unlisted := d.node.Members()
	changes := d.RosterChanges(now)
	if changes.Unsure {
		if d.accepted.Packets < d.term.First { // the table stops at the mark, and so would the order
			d.changes.patientUntil = 0
		}
		if d.changes.patientUntil = cmp.Or(d.changes.patientUntil, now+changesPatience); now < d.changes.patientUntil {
			return "", errChangesUnread
		}
		return "", nil
	}
	crews := make([]site.Crew, len(members))
	for i, m := range members {
		crews[i] = changes.Crew(m)
	}
	ids, anyTeam, err := site.Addressed(label.To.Names(), crews, d.node.HasLeft)
	if err != nil && len(unlisted) > 0 {
		err = fmt.Errorf("%w; this post's roster.key lacks %d later members", err, len(unlisted))
	} else if anyTeam {
		ids = append(ids, unlisted...)
	}
	return packet.MembersOf(ids), err
}
