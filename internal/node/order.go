package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
)

// Why Acknowledge or Receipts may refuse.
var (
	ErrNoSuchOrder            = rollcall.ErrNoSuchOrder
	ErrAcknowledgementUnsaved = rollcall.ErrUnsaved
	ErrNoReceiptsHere         = rollcall.ErrNotPost
)

var errOrdersUnread = errors.New("the post has not read its history, and cannot list its orders yet: ask again")

// Order is an urgent update, with how many tablets are on each of the lists in its Receipts.
type Order struct {
	Seq    uint64    `json:"seq"`
	Cursor Cursor    `json:"cursor"`
	Time   time.Time `json:"time,omitzero"`
	// Text is the start of its body as one printable line, or empty.
	Text   string `json:"text,omitzero"`
	Sender string `json:"sender,omitzero"`
	// To is its address, if it has one.
	To Address `json:"to,omitzero"`
	// ToUnsure says that the post could not tell whom that means. The lists then have every tablet, whether or not the order is for it.
	ToUnsure bool `json:"to_unsure,omitzero"`
	// Asked is for how many seconds this post has been asking. In the first few, receipts are still on their way.
	Asked float64 `json:"asked_s"`
	// Gathering says that the lists are not complete yet: some tablets may not have had time to answer, or may have answered an earlier post.
	Gathering bool `json:"gathering,omitzero"`
	// Partial says, in a list of orders, that the post lacks some of its history, so the list may lack earlier ones.
	Partial bool        `json:"partial,omitzero"`
	Counts  OrderCounts `json:"counts"`
	// FirstPost names the list that has the site's first post, which is no crew's tablet. It is empty while that is the post.
	FirstPost string `json:"first_post,omitzero"`
}

// OrderCounts counts each tablet once.
type OrderCounts struct {
	Acknowledged int `json:"acknowledged"`
	Received     int `json:"received"`
	Missing      int `json:"missing"`
	OffDuty      int `json:"off_duty,omitzero"`
}

// Receipts has every member that the order is for, but the post and the revoked, on one list, by its call sign.
type Receipts struct {
	Order
	Acknowledged []string `json:"acknowledged"`
	// Received are those that have the order, and have not acknowledged it.
	Received []string `json:"received"`
	// Missing are those of which this post has no receipt.
	Missing []string `json:"missing"`
	// OffDuty are those that are, and have not acknowledged. An order to their own call sign has them on the other lists.
	OffDuty []string `json:"off_duty,omitzero"`
}

func (n *Node) Acknowledge(ctx context.Context, order Cursor) error {
	saved := make(chan error, 1)
	n.turn(func(now time.Duration) {
		n.core.RollCall().Acknowledge(now, ledger.Cursor(order), func(err error) { saved <- err })
	})
	select {
	case err := <-saved:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-n.life.Done():
		return ErrClosed
	}
}

func (n *Node) AcknowledgementConfirmed(order Cursor) (confirmed bool) {
	_ = n.look(func(time.Duration) error { // a closed node knows of none
		confirmed = n.core.RollCall().IsConfirmed(ledger.Cursor(order))
		return nil
	})
	return confirmed
}

func (n *Node) Acknowledgements() ([]Cursor, error) {
	places := []Cursor{}
	err := n.look(func(time.Duration) error {
		acknowledged, err := n.core.RollCall().Acknowledgements()
		for _, place := range acknowledged {
			places = append(places, Cursor(place))
		}
		return err
	})
	return places, err
}

func (n *Node) Receipts(order Cursor) (Receipts, error) {
	var roll rollcall.Roll
	var changes site.Changes
	var search ledger.OrderSearch
	for until := n.now() + rollcall.FindPatience; ; time.Sleep(rollcall.FindGap) {
		err := n.try(func(now time.Duration) (err error) {
			changes = n.core.Ledger().RosterChanges(now)
			roll, err = n.core.RollCall().Ask(now, &search, ledger.Cursor(order))
			return err
		})
		if err == nil {
			return n.receiptsOf(roll, changes), nil
		} else if !errors.Is(err, rollcall.ErrNotFetched) || n.now() >= until {
			return Receipts{}, err
		}
	}
}

func (n *Node) Orders() ([]Order, error) {
	var rolls []rollcall.Roll
	var changes site.Changes
	var isPartial bool
	for turn, searching := 0, true; searching; turn++ {
		err := n.try(func(now time.Duration) error {
			log, call := n.core.Ledger(), n.core.RollCall()
			if log.Election().Polling() {
				return errOrdersUnread
			} else if turn == 0 {
				call.SearchAgain()
			}
			if searching = call.Search(now); searching {
				return nil
			}
			rolls, changes, isPartial = call.Newest(now), log.RosterChanges(now), call.MayLackOrders()
			if hasNewOrder := len(rolls) > 0 && rolls[0].Cursor.Term == log.View().Term(); isPartial && log.Mending() && !hasNewOrder {
				return errOrdersUnread // a gap may take hours, and the receipts of a new order cannot wait for it
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	orders := make([]Order, len(rolls))
	for i, roll := range rolls {
		orders[i] = n.receiptsOf(roll, changes).Order
		orders[i].Partial = isPartial
	}
	return orders, nil
}

// noteOrder is for an update that a reader gets from the state. The ledger itself tells of those in the stream.
func (n *Node) noteOrder(u ledger.Update) {
	if u.Urgent {
		n.turn(func(time.Duration) { n.core.RollCall().NoteRead(u) })
	}
}

func (n *Node) receiptsOf(roll rollcall.Roll, changes site.Changes) Receipts {
	names := [...][]string{rollcall.Missing: {}, rollcall.Received: {}, rollcall.Acknowledged: {}}
	firstPost, offDuty := "", []string(nil)
	for i, member := range roll.Tablets {
		tablet := changes.Crew(member)
		if tablet.OffDuty && !slices.ContainsFunc(roll.Label.AsShown().To.Names(), tablet.IsNamedBy) && roll.States[i] != rollcall.Acknowledged {
			offDuty = append(offDuty, tablet.CallSign)
			continue
		}
		if tablet.ID == site.PostID {
			firstPost = [...]string{rollcall.Missing: "missing", rollcall.Received: "received", rollcall.Acknowledged: "acknowledged"}[roll.States[i]]
		}
		names[roll.States[i]] = append(names[roll.States[i]], cmp.Or(tablet.CallSign, bareName(tablet.ID)))
	}
	r := Receipts{Acknowledged: names[rollcall.Acknowledged], Received: names[rollcall.Received], Missing: names[rollcall.Missing], OffDuty: offDuty}
	r.Order = Order{
		Seq: roll.Cursor.Seq, Cursor: Cursor(roll.Cursor), Time: roll.Time.UTC(), Text: printableLine(roll.Body), Sender: roll.Label.Sender, To: roll.Label.AsShown().To, ToUnsure: roll.Label.IsForUnknown(), FirstPost: firstPost,
		Asked: (n.now() - roll.AskedAt).Round(time.Second / 10).Seconds(), Gathering: roll.Gathering, Counts: OrderCounts{len(r.Acknowledged), len(r.Received), len(r.Missing), len(offDuty)},
	}
	return r
}

// printableLine is empty for what is not text. The body may have been cut inside its last character.
func printableLine(body []byte) string {
	const broken = string(unicode.ReplacementChar)
	text := strings.TrimSuffix(strings.ToValidUTF8(string(body), broken), broken)
	if strings.ContainsAny(text, broken+"\x00") {
		return ""
	}
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Z, unicode.Bidi_Control) }), " ")
}
