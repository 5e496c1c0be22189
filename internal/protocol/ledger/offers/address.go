package offers

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// remarkOn tells a publisher that its update has gone to other crews than it meant. It is empty for any other.
func remarkOn(r packet.Record) string {
	switch label, _, _ := r.CutLabel(); {
	case label.For == packet.Unknown && label.To == "":
		return "it has gone to EVERY crew: the post cannot find the order that it cancels, so it could not tell whom that was for"
	case label.IsForUnknown():
		return "it has gone to EVERY crew: the post cannot read all of the call signs and teams, so it could not check the names or tell whom they mean"
	case label.For == packet.Nobody:
		return "no crew is told, since the tablet that it is for is revoked or unknown"
	}
	return ""
}

// address adds to an offer's label what the state says just now: a report's call sign, or whom an order or its cancellation is for.
func (d *Desk) address(now time.Duration, t *ticket, offer *Offer) (err error) {
	switch label := &offer.Label; {
	case d.term == nil:
	case d.awaitsTable(now, offer):
		return errTableUnread
	case label.Sender != "":
		if d.Subjects.IsLoading() { // a call for help does not wait
			label.CallSign = cmp.Or(label.CallSign, label.Sender)
		} else if sign := d.directory(now).CallSign(label.Sender); sign != label.Sender {
			label.CallSign = cmp.Or(label.CallSign, sign)
		}
	case label.To != "" && !offer.Urgent:
		return errors.New("only an urgent update can be addressed")
	case isChange(label.Subject) && !label.Removes:
		return d.checkChange(now, t, label.Subject, string(offer.Body))
	case !offer.Urgent && d.namesACrew(now, label.Subject, offer.Body): // screens go by the enrolled name
		_, err = d.directory(now).AsEnrolled(string(offer.Body))
	case label.To != "" && strings.HasPrefix(label.Subject, packet.SeenPrefix):
		return d.addressAnswer(now, label)
	case label.To != "":
		if label.For, err = d.addressed(now, label.To); err == nil && label.For != "" {
			t.remark = d.lastAddress.doubt
		}
	case offer.Urgent && endsAnOrder(*label):
		return d.addressEnd(now, label)
	}
	return err
}

// addressAnswer goes by a call's sender, whoever now has that name as a call sign. It adds the name that people are to see.
// The answer marks the call, so it is taken even if the caller cannot be told.
func (d *Desk) addressAnswer(now time.Duration, label *packet.Label) error {
	names, directory := label.To.Names(), d.directory(now)
	if len(names) > 1 {
		return errors.New("an answer goes only to the tablet that called: send the others an order")
	}
	caller, isKnown := directory.Enrolled(names[0])
	if proof := d.orders.proofs[names[0]]; proof != "" && (!isKnown || d.node.HasLeft(&caller)) {
		caller, isKnown = d.node.AuthorOf(proof)
	}
	_, isAnyRevoked := d.node.Rivals()
	switch unlisted := d.node.Unlisted(); {
	case isKnown && !d.node.HasLeft(&caller):
		label.For = packet.MembersOf([]site.ID{caller.ID})
	case !isKnown && d.awaitsOrders(now):
		return errOrderUnread
	case !isKnown && len(unlisted) > 0:
		label.For = packet.MembersOf(unlisted)
	case !isKnown && d.orders.from == 0 && !d.history.HasHole() && (directory.Knows(names[0]) || !isAnyRevoked):
		return fmt.Errorf("nobody called %q has called for help: this post's roster.key has no tablet that was enrolled under that name", names[0])
	default:
		label.For = packet.Nobody
	}
	if sign := directory.CallSign(caller.Name); isKnown && sign != caller.Name {
		label.CallSign = sign
	}
	return nil
}

// lastAddress spares a batch of orders for one team the work of finding its members for each.
type lastAddress struct {
	at      time.Duration
	to      packet.Address
	members packet.Members
	doubt   string
}

// addressed takes members that are newer than the post's roster to be in every team, since it cannot know that they are not.
func (d *Desk) addressed(now time.Duration, to packet.Address) (packet.Members, error) {
	directory, unlisted := d.directory(now), d.node.Unlisted()
	switch last := d.lastAddress; {
	case directory.IsUnsure() && d.waits(now, &d.forTeams):
		return "", errChangesUnread
	case directory.IsUnsure():
		return "", nil
	case last.at == now && last.to == to:
		return last.members, nil
	}
	ids, anyTeam, err := directory.Addressed(to.Names(), d.node.HasLeft)
	if err != nil && len(unlisted) > 0 {
		return "", fmt.Errorf("%w; this post's roster.key lacks %d later members", err, len(unlisted))
	} else if err != nil {
		return "", err
	} else if anyTeam {
		ids = append(ids, unlisted...)
	}
	d.lastAddress = lastAddress{now, to, packet.MembersOf(ids), directory.Doubt(to.Names(), d.node.HasLeft)}
	return d.lastAddress.members, nil
}
