package authority

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// A thief can sign other packets for the places that a ruling admits. So a ruling has a sum for each piece that its signer has
// checked, which is a run of packets within one block. A long one is signed several times over, each time with other sums.

// Sum names the bytes of a packet, or the sums of a piece's packets.
type Sum [16]byte

// SumOf is a packet's.
func SumOf(raw []byte) Sum {
	sum := sha256.Sum256(raw)
	return Sum(sum[:])
}

func sumOfPiece(piece stretch.Stretch, sumAt func(n uint64) Sum) Sum {
	var all []byte
	for n := piece.From; n < piece.To; n++ {
		sum := sumAt(n)
		all = append(all, sum[:]...)
	}
	return SumOf(all)
}

// summed is the packets whose pieces a ruling has sums for. Those before First were in its signer's history.
type summed struct{ First, From, To uint64 }

// sums ends a ruling's tail, as
//
//	summed (24) | a Sum for each piece | their count (1)
//
// so the part after the appointment has an odd length, which it had in no earlier release.
type sums struct {
	summed
	pieces []Sum
}

// cutSums returns nil for a ruling that has none.
func cutSums(tail []byte) (gaps []byte, s *sums, ok bool) {
	if len(tail)%2 == 0 {
		return tail, nil, true
	}
	s = &sums{pieces: make([]Sum, tail[len(tail)-1])}
	at := len(tail) - 1 - binary.Size(s.pieces) - binary.Size(s.summed)
	if at < 0 {
		return nil, nil, false
	}
	size, _ := binary.Decode(tail[at:], binary.BigEndian, &s.summed) // the tail is long enough
	_, _ = binary.Decode(tail[at+size:], binary.BigEndian, s.pieces)
	return tail[:at], s, true
}

// in returns the piece that lies in a block, if there is one.
func (s *sums) in(term packet.Term, start uint64) (piece stretch.Stretch, sum Sum, ok bool) {
	piece = stretch.Stretch{Branch: term, From: max(s.From, start), To: min(s.To, start+packet.BlockSize)}
	at := start/packet.BlockSize - s.From/packet.BlockSize
	if !piece.Valid() || at >= uint64(len(s.pieces)) {
		return piece, sum, false
	}
	return piece, s.pieces[at], true
}

// Admission is what a ruling to publish says beside its fields.
type Admission struct {
	// First is the first packet that is withheld. Gaps has up to MostGaps.
	First         uint64
	Gaps, Checked stretch.Set
	// SumAt gives the Sum of each packet that is Checked.
	SumAt func(n uint64) Sum
	// Carriers has the last place admitted in each branch that has recovered the term's updates.
	Carriers []packet.Origin
}

// SignAdmission returns the facts that make up a ruling to publish.
func (k *Keys) SignAdmission(r message.Ruling, a Admission) (facts [][]byte) {
	head := slices.Concat(k.Appointment, a.Gaps.Encode(MostGaps*stretch.Size))
	room := (control.MaxMessage - len(message.Encode(r, head)) - binary.Size(summed{}) - 1 - ed25519.SignatureSize) / len(Sum{})
	sign := func(from, to uint64, pieces ...Sum) {
		tail, _ := binary.Append(slices.Clone(head), binary.BigEndian, summed{a.First, from, to}) // it has a fixed size
		for ; from < to; from = packet.BlockStart(from) + packet.BlockSize {
			pieces = append(pieces, sumOfPiece(stretch.Stretch{From: from, To: min(to, packet.BlockStart(from)+packet.BlockSize)}, a.SumAt))
		}
		for _, sum := range pieces {
			tail = append(tail, sum[:]...)
		}
		facts = append(facts, k.Sign(r, append(tail, byte(len(pieces)))))
	}
	for _, last := range a.Carriers {
		sign(0, 0, carrierName(last))
	}
	for _, run := range a.Checked {
		for run.Valid() {
			to := min(run.To, packet.BlockStart(run.From)+uint64(room)*packet.BlockSize)
			sign(run.From, to)
			run.From = to
		}
	}
	if facts == nil {
		sign(0, 0)
	}
	return facts
}

// HasSums reports that of the ruling in force for a suspect term.
func (k *Keys) HasSums(id packet.Term) bool {
	r, _ := k.standingRuling(id)
	return k.standings[id] != sound && r.sums != nil
}

// unmatched is a lineage.Tree's Unmatched.
func (k *Keys) unmatched(own stretch.Stretch, source packet.Source) (unmatched stretch.Set, swapped bool) {
	if !k.HasSums(own.Branch) {
		return nil, false
	}
	var differing stretch.Set
	unmatched = stretch.Set{own}
	for _, r := range k.rulings {
		if r.Term != own.Branch || r.sums == nil || !k.stands(r.signature) {
			continue
		}
		unmatched = unmatched.Minus(stretch.Set{}.With(stretch.Stretch{Branch: own.Branch, To: r.sums.First}))
		piece, sum, whole := r.sums.in(own.Branch, packet.BlockStart(own.From))
		if !whole || !own.Covers(piece) {
			continue
		}
		found := sumOfPiece(piece, func(n uint64) Sum {
			raw := source(n)
			whole = whole && raw != nil
			return SumOf(raw)
		})
		if found == sum {
			unmatched = unmatched.Minus(stretch.Set{piece})
		} else if whole {
			differing = differing.With(piece)
		}
	}
	return unmatched, len(unmatched.Within(differing)) > 0
}
