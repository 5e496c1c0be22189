package authority

import (
	"encoding/binary"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// The only copy of a withheld update may be in a branch that had recovered it. Only the post reads those, so it tells the spares.
// A thief can sign another update under the same first number, and have another post recover that. So a ruling names the
// branch and how far it had gone, and the signature of that branch's post fixes the content.

// Carriage is how far a branch has carried a withheld term's updates.
type Carriage struct {
	message.Carriage
	// Last is the place in that branch of the last of them.
	Last packet.Origin
}

type signedCarriage struct {
	Carriage
	by site.Member
}

func (k *Keys) addCarriage(heard message.Carriage, tail, raw []byte) bool {
	c, end := Carriage{Carriage: heard}, min(len(tail), site.AppointmentSize)
	_, _ = binary.Decode(tail[end:], binary.BigEndian, &c.Last) // an earlier release's has none
	signed, ok := k.appointee(tail[:end], raw)
	if ok {
		k.carriages = append(k.carriages, signedCarriage{c, signed.by})
	}
	return ok
}

// Carriages lists what posts in good standing have read of a term in others' packets.
func (k *Keys) Carriages(source packet.Term) (all []Carriage) {
	for _, c := range k.carriages {
		if c.Source == source && !k.Shuns(&c.by) {
			all = append(all, c.Carriage)
		}
	}
	return all
}

// SignCarriage returns a fact about what this node has read, or nil if that would be no news.
func (k *Keys) SignCarriage(c Carriage) []byte {
	covers := func(told Carriage) bool {
		return told.Updates >= c.Updates && told.Last.Term == c.Last.Term && told.Last.Seq >= c.Last.Seq
	}
	if k.Appointment == nil || k.Shuns(&k.me.Member) || slices.ContainsFunc(k.Carriages(c.Source), covers) {
		return nil
	}
	tail, _ := binary.Append(slices.Clone(k.Appointment), binary.BigEndian, c.Last) // it has a fixed size
	return k.Sign(c.Carriage, tail)
}

// Admits reports whether a stranded update may be published again. It was first accepted at origin, and has been read at that place.
func (k *Keys) Admits(origin, at packet.Origin) bool {
	limit, suspect := k.admitted(origin.Term)
	switch {
	case origin.Seq > limit.Updates:
		return false
	case !suspect, k.standings[at.Term] != sound: // a suspect term's packets need a ruling's sums
		return true
	case !slices.Contains(k.grounds(at.Term), ground{source: origin.Term}): // its post took it under a ruling
		return true
	case k.Kept(origin.Term) && origin.Seq <= k.CameBack(origin.Term) && k.wasKnownAdopter(at.Term, origin.Term):
		return true
	}
	return slices.ContainsFunc(k.rulings, func(r ruling) bool {
		return r.Publish && !k.goesByNumber(r, origin.Term) && k.covers(r.Ruling, origin.Term) && origin.Seq <= r.Updates && (r.sums == nil || r.sums.namesCarrier(at)) && k.stands(r.signature)
	})
}

// carrierName stands where a Sum does, in a copy of a ruling that sums no packets. It is a term's nonce, and an update's number there.
func carrierName(last packet.Origin) Sum {
	return Sum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, last.Term.Nonce), last.Seq))
}

func (s *sums) namesCarrier(at packet.Origin) bool {
	return s.From == s.To && slices.ContainsFunc(s.pieces, func(name Sum) bool {
		return binary.BigEndian.Uint64(name[:]) == at.Term.Nonce && binary.BigEndian.Uint64(name[8:]) >= at.Seq
	})
}
