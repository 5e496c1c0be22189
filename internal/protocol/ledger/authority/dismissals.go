package authority

import (
	"encoding/binary"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Span is the part of a term that follows From, and ends at To.
type Span struct{ From, To lineage.Shared }

// SignDismissal returns a ruling that leaves a term's updates out, and ends the warning of those that the operator was shown.
func (k *Keys) SignDismissal(id packet.Term, shown Span) []byte {
	tail, _ := binary.Append(slices.Clone(k.Appointment), binary.BigEndian, shown) // it has a fixed size
	return k.Sign(message.Ruling{Term: id, Serial: k.NextSerial(id, false)}, tail)
}

// decodeSpan returns nil for an earlier release's dismissal.
func decodeSpan(tail []byte) *Span {
	shown := new(Span)
	if _, err := binary.Decode(tail, binary.BigEndian, shown); err != nil {
		return nil
	}
	return shown
}

// LastDismissed is what the latest dismissal of a term was about, whether or not a ruling to publish has followed it.
// An earlier release's does not say. It is about all, unless a cutoff may have taken more out of the stream since.
func (k *Keys) LastDismissed(id packet.Term) (shown Span, dismissed bool) {
	r, dismissed := k.latestRuling(id, func(r ruling) bool { return !r.Publish && k.stands(r.signature) })
	if r.shown != nil {
		return *r.shown, true
	}
	isFinal := func(r site.Revocation) bool { return r.Final }
	return Span{To: everything}, dismissed && !slices.ContainsFunc(k.revoked[string(k.terms[id])], isFinal)
}
