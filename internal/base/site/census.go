package site

import (
	"crypto/ed25519"
	"encoding/binary"
)

// censusSize is the length of a census: the site's word of how many numbers it has given out. Unlike a roster it fits
// in a frame, so a post can pass it on, and it outlasts that post's revocation.
const censusSize = 1 + 4 + ed25519.SignatureSize

// Census goes with SignedRoster.
func (a *Authority) Census() []byte {
	return censusKind.sign(a.siteSecret, binary.BigEndian.AppendUint32(nil, uint32(a.Numbers())))
}

// CheckCensus returns how many numbers this site had given out.
func (i *Identity) CheckCensus(statement []byte, verify Verifier) (numbers ID, err error) {
	if len(statement) != censusSize {
		return 0, errMalformed
	}
	body, err := censusKind.open(i.SiteKey, verify, statement)
	if err != nil {
		return 0, err
	}
	return ID(binary.BigEndian.Uint32(body)), nil
}

// CensusOf returns what proves the count of a signed roster: its census, or if it came with none the whole of it.
func CensusOf(roster, census []byte) []byte {
	if len(census) == 0 {
		return roster
	}
	return census
}

// CutCensus parts a signed roster from the census that may follow it.
func (i *Identity) CutCensus(signed []byte, verify Verifier) (roster, census []byte) {
	at := max(0, len(signed)-censusSize)
	if _, err := i.CheckCensus(signed[at:], verify); err != nil {
		return signed, nil
	}
	return signed[:at], signed[at:]
}
