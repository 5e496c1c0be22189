package authority

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"tidecast/internal/protocol/ledger/message"
)

// An earlier release's roster has no census, and the site's signature covers it only as a whole. So all of it is spread,
// or its count would fall with whoever told it.

const rosterPieceSize = 960

type pieceName = [sha256.Size]byte

type rosterPiece struct {
	data []byte
	next pieceName
}

// rosterPieces joins pieces that come in any order.
type rosterPieces struct {
	known map[pieceName]rosterPiece
	// awaited has, for a missing piece, the first of each roster that is whole up to it.
	awaited map[pieceName][]pieceName
}

// add returns the first piece of each roster that this one completes.
func (p *rosterPieces) add(name pieceName, piece rosterPiece, isFirst bool) []pieceName {
	if p.known == nil {
		p.known, p.awaited = map[pieceName]rosterPiece{}, map[pieceName][]pieceName{}
	}
	p.known[name] = piece
	firsts := p.awaited[name]
	if delete(p.awaited, name); isFirst {
		firsts = append(firsts, name)
	}
	if len(firsts) == 0 {
		return nil
	}
	for at := piece.next; at != (pieceName{}); at = p.known[at].next {
		if _, known := p.known[at]; !known {
			p.awaited[at] = append(p.awaited[at], firsts...)
			return nil
		}
	}
	return firsts
}

func (p *rosterPieces) join(first pieceName) (signed []byte) {
	for at := first; at != (pieceName{}); at = p.known[at].next {
		signed = append(signed, p.known[at].data...)
	}
	return signed
}

func (k *Keys) addRosterPiece(heard message.RosterPiece, tail, raw []byte) bool {
	if int(heard.Size) > len(tail) {
		return false
	}
	if _, ok := k.signer(tail[heard.Size:], raw); !ok {
		return false
	}
	for _, first := range k.pieces.add(sha256.Sum256(raw), rosterPiece{bytes.Clone(tail[:heard.Size]), heard.Next}, heard.First) {
		members, _ := k.me.CheckRoster(k.pieces.join(first), k.notary.Verify) // a forged one has none
		for _, m := range members {
			k.lastRostered = max(k.lastRostered, m.ID)
		}
		k.noteEnrolled(k.lastRostered + 1)
		k.listNumbers()
	}
	return true
}

// SignRosterPieces returns this node's signed roster as facts. It returns none for a census, or if the count is proven already.
func (k *Keys) SignRosterPieces(signed []byte) (facts [][]byte) {
	if !k.me.IsPost() || len(k.members) == 0 || k.Roster[len(k.members)-1] <= min(k.lastEnrolled, k.mustered()) {
		return nil
	}
	if _, err := k.me.CheckRoster(signed, k.notary.Verify); err != nil {
		return nil
	}
	var next pieceName
	for i, data := range slices.Backward(slices.Collect(slices.Chunk(signed, rosterPieceSize))) {
		raw := k.SignAsBidder(message.RosterPiece{First: i == 0, Size: uint16(len(data)), Next: next}, slices.Concat(data, k.Appointment))
		facts, next = append(facts, raw), sha256.Sum256(raw)
	}
	return facts
}
