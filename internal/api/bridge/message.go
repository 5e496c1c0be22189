package bridge

import (
	"cmp"
	"fmt"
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
	// Trailer is that of its label, where its body alone does not show that it may have one.
	Trailer int `json:"trailer,omitzero"`
	// Stamp is that of its label.
	Stamp tidecast.Stamp `json:"stamp,omitzero"`
	// Group is the multicast group in which it was heard. Another bridge's copy lies beyond update After. Key tells it in the stream.
	Group  string `json:"group,omitzero"`
	After  uint64 `json:"after,omitzero"`
	Placed bool   `json:"placed,omitzero"` // After is known, even if it is zero
	Key    uint64 `json:"key,omitzero"`
	// Source and Sum are hashes of the connection that it came over, and of its event. A catcher may have that too.
	Source uint64 `json:"source,omitzero"`
	Sum    uint64 `json:"sum,omitzero"`
	// IsCaught says that it came to an earlier run, at a place in the stream that is not known.
	IsCaught bool `json:"-"`
	// File is the name under which one that is too long for an update is put as a file. It is never offered.
	File string `json:"file,omitzero"`
	// Delivery is how a broker that keeps the message too has named it.
	Delivery Delivery `json:"delivery,omitzero"`
	// Link is the fourth release's mark.
	Link uint64 `json:"link,omitzero"`

	spool   *spool
	place   extent // of its record, once that is saved
	size    int    // of its body
	charge  int    // the memory that it takes on a shelf
	changed bool   // since it was last saved
	isAhead bool   // so its spool must have it even once it is settled, or a later run would take it for unsaved
	// released says that its offer may be sent, and tried that a post may have had it.
	released, tried bool
	Withheld        bool `json:"-"` // from being offered, while it is found out whether another bridge has published it
}

// progress is the part of a message that changes.
type progress struct {
	ID uint64 `json:"id"` // its number in its spool, in the order of arrival
	// Offer is set once it has a place in a publisher's series, under which the post takes it only once.
	Offer    Offer `json:"offer,omitzero"`
	Accepted bool  `json:"accepted,omitzero"` // or for another reason needs no more sending
	// Disowned says that the broker will not deliver it again.
	Disowned bool `json:"disowned,omitzero"`
	// MayRepeat has a reading's update say that it may have been published before.
	MayRepeat bool `json:"may_repeat,omitzero"`
	// IsOutdated says that a newer reading may have been published, by another bridge or after its first copy. This one then says when it arrived, and has no subject.
	IsOutdated bool `json:"outdated,omitzero"`
	// Follows is the update of an equal event that was heard before this one. No copy of this one lies at or before it.
	Follows tidecast.Cursor `json:"follows,omitzero"`
	// Heard is the first cursor that a post gave after it had arrived. See tidecast.Label.
	Heard tidecast.Cursor `json:"heard,omitzero"`
}

// Delivery is how a broker names a message until it is acknowledged.
type Delivery struct {
	Session  string `json:"session"`
	PacketID uint16 `json:"packet_id"`
	Hash     uint64 `json:"hash"`
	QoS      byte   `json:"qos"`
	// Retained says that its sender has asked the broker to keep it.
	Retained bool `json:"retained,omitzero"`
	// Early says that it may be acknowledged before the mesh has accepted it. In a bookmark, it says that some may have been.
	Early bool `json:"early,omitzero"`

	// The rest is for a bookmark, which has no body and a QoS of 0, and tells of all its session's deliveries up to PacketID.

	// Counts says that the broker has been seen to pass over a free packet id, and Reuses that it has gone back to one.
	Counts bool `json:"counts,omitzero"`
	Reuses bool `json:"reuses,omitzero"`
	// InDoubt says that a connection has been tried on which not all of them have yet come again, and IsWhole that no other has been published.
	InDoubt bool `json:"in_doubt,omitzero"`
	IsWhole bool `json:"whole,omitzero"`
	// Span is more than all the ids that the session has used, or 0 if that is not known. A broker can go back no further.
	Span uint64 `json:"span,omitzero"`
	// Skips is how many of the next ids a broker may pass over with no loss: one for each further filter that the last reading matched.
	Skips uint64 `json:"skips,omitzero"`
	// Doubted is how many of the next ids may bring repeats, since the broker may have gone back. LostUpTo is an earlier release's last such id.
	Doubted  uint64 `json:"doubted,omitzero"`
	LostUpTo uint16 `json:"lost_up_to,omitzero"`
}

// Offer is a message's place in a publisher's series.
type Offer struct {
	Lane      laneKind `json:"lane"`
	Publisher string   `json:"publisher"`
	Counter   uint64   `json:"counter"`
	// Turn orders the offers of all publishers.
	Turn uint64 `json:"turn"`
	// At is when the message was first offered, by this machine's clock.
	At time.Time `json:"at,omitzero"`
	// After is how many updates the stream then had, at least.
	After uint64 `json:"after,omitzero"`
	// Ahead says that an earlier release has given it a mark.
	Ahead bool   `json:"ahead,omitzero"`
	Mark  uint64 `json:"mark,omitzero"`
}

func (o Offer) follows(last Offer) bool {
	return o.Publisher == last.Publisher && o.Counter == last.Counter+1
}

// Update is what the post is given. It follows from what is saved, so that it is the same each time.
func (m *Message) Update() []byte {
	if m.Offer.Ahead {
		return WithMark(m.Body, m.Offer.Mark)
	}
	update := m.Body
	if m.MayRepeat {
		update = WithField(update, RepeatField)
	}
	if m.IsOutdated && !m.Stamped {
		update = WithArrival(update, m.Arrived)
	}
	return update
}

// Name is the same in every run, and no other message has it.
func (m *Message) Name() string { return fmt.Sprint(m.spool.Name, "-", m.ID) }

// Size is that of its body, wherever that is.
func (m *Message) Size() int { return m.size }

func (m *Message) IsOffered() bool { return m.Offer.Counter > 0 }

func (m *Message) isSaved() bool { return m.place != extent{} }

func (m *Message) IsAtBroker() bool { return m.Delivery != Delivery{} && !m.Disowned }

// settled reports that nothing more need be known of it.
func (m *Message) settled() bool { return m.Accepted && !m.IsAtBroker() }

func (m *Message) weight() int { return m.size + bookkeeping }

func ByArrival(a, b *Message) int {
	return cmp.Or(byAge(a.spool, b.spool), cmp.Compare(a.ID, b.ID))
}
