package bridge

import (
	"cmp"
	"time"

	"tidecast"
)

// bookkeeping is roughly what a message costs beside its body.
const bookkeeping = 128

// Message is an update on its way through a bridge. Its exported fields are what its spool keeps.
type Message struct {
	progress
	// Subject is a topic or a uid. The messages of one subject keep their order.
	Subject string `json:"subject"`
	// Body is nil once it is accepted, and while only the spool has it.
	Body []byte `json:"-"`
	// Arrived is when the bridge read it, by this machine's clock. It never changes.
	Arrived time.Time `json:"arrived"`
	Urgent  bool      `json:"urgent,omitzero"`
	// Stamped says that a reading's body tells when it arrived.
	Stamped bool `json:"stamped,omitzero"`
	// Position is the time of a position, which a later one of its subject may replace.
	Position time.Time `json:"position,omitzero"`
	// NoFix marks a position that only says that the unit does not know where it is.
	NoFix bool `json:"no_fix,omitzero"`
	// Group is the multicast group in which it was heard. Another bridge's copy lies beyond update After. Key tells it in the stream.
	Group  string `json:"group,omitzero"`
	After  uint64 `json:"after,omitzero"`
	Placed bool   `json:"placed,omitzero"` // After is known, even if it is zero
	Key    uint64 `json:"key,omitzero"`
	// Delivery is how a broker that keeps the message too has named it.
	Delivery delivery `json:"delivery,omitzero"`
	// Place is its packet id, counted on past each time that the ids have come round.
	Place uint64 `json:"place,omitzero"`
	// Link is the mark that it gets if it passes an earlier delivery. It is zero if it can have none.
	Link uint64 `json:"link,omitzero"`
	// Salted says that its link holds for this one connection, so that it is safe to use whenever the broker cannot be told of the offer.
	Salted bool `json:"salted,omitzero"`

	spool   *spool
	place   extent // of its record, once that is saved
	size    int    // of its body
	changed bool   // since it was last saved
	// handover is that of the connection over which it last came, and handedOver the offer that the broker has from that.
	handover   *handover
	handedOver offer
	liveLink   uint64 // with that one's salt
	siding     *siding
	hadEntry   bool // when it came
	bequest    *bequest
	confirming bool // its acknowledgement is on its way
	// released says that its offer may be sent, and tried that a post may have had it.
	released, tried bool
	borrowed        bool // it came by another address, so this broker cannot say that it will not come again
	Withheld        bool `json:"-"` // from being offered, while it is found out whether another bridge has published it
}

// progress is the part of a message that changes.
type progress struct {
	ID uint64 `json:"id"` // its number in its spool, in the order of arrival
	// Offer is set once it has a place in a publisher's series, under which the post takes it only once.
	Offer    offer `json:"offer,omitzero"`
	Accepted bool  `json:"accepted,omitzero"` // or for another reason needs no more sending
	// Disowned says that the broker will not deliver it again.
	Disowned bool `json:"disowned,omitzero"`
	// Follows is the update of an equal event that was heard before this one. No copy of this one lies at or before it.
	Follows tidecast.Cursor `json:"follows,omitzero"`
}

type offer struct {
	Lane      laneKind `json:"lane"`
	Publisher string   `json:"publisher"`
	Counter   uint64   `json:"counter"`
	// Turn orders the offers of all publishers.
	Turn uint64 `json:"turn"`
	// At is when the message was first offered, by this machine's clock.
	At time.Time `json:"at,omitzero"`
	// After is how many updates the stream then had, at least.
	After uint64 `json:"after,omitzero"`
	// Ahead says that it goes with a mark. That is its link, unless Mark is set.
	Ahead bool   `json:"ahead,omitzero"`
	Mark  uint64 `json:"mark,omitzero"`
}

func (o offer) follows(last offer) bool {
	return o.Publisher == last.Publisher && o.Counter == last.Counter+1
}

// Update is what the post is given. It follows from what is saved, so that it is the same each time.
func (m *Message) Update() []byte {
	if m.Offer.Ahead {
		return withMark(m.Body, m.mark())
	}
	return m.Body
}

func (m *Message) mark() uint64 { return cmp.Or(m.Offer.Mark, m.Link) }

func (m *Message) IsOffered() bool { return m.Offer.Counter > 0 }

func (m *Message) isSaved() bool { return m.place != extent{} }

func (m *Message) isAtBroker() bool { return m.Delivery != delivery{} && !m.Disowned }

// settled reports that nothing more need be known of it.
func (m *Message) settled() bool { return m.Accepted && !m.isAtBroker() }

func (m *Message) weight() int { return m.size + bookkeeping }

func ByArrival(a, b *Message) int {
	return cmp.Or(byAge(a.spool, b.spool), cmp.Compare(a.ID, b.ID))
}
