package site

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
)

// A statement is a version byte, a body and the site's signature. Its kind is signed but not sent,
// so that one kind can never pass for another.
type statementKind string

const (
	certificateKind statementKind = "certificate"
	revocationKind  statementKind = "key and term revocation"
	inventoryKind   statementKind = "inventory"
	appointmentKind statementKind = "appointment"
	rosterKind      statementKind = "roster"
	censusKind      statementKind = "census"

	statementVersion = 1

	memberHead = 4 + ed25519.PublicKeySize + 32 + 1 // all of an encoded member but its name
	// hasTeams is a bit in the name's length. The teams then follow the name, after their own length.
	hasTeams = 0x80
)

var errMalformed = errors.New("the site's statement is malformed")

func (k statementKind) message(versionAndBody []byte) []byte {
	return append([]byte("tidecast "+k+"\x00"), versionAndBody...)
}

func (k statementKind) sign(secret ed25519.PrivateKey, body []byte) []byte {
	statement := append([]byte{statementVersion}, body...)
	return append(statement, ed25519.Sign(secret, k.message(statement))...)
}

func (k statementKind) open(key ed25519.PublicKey, verify Verifier, statement []byte) ([]byte, error) {
	end := len(statement) - ed25519.SignatureSize
	if end < 1 {
		return nil, fmt.Errorf("the %s is too short", k)
	}
	if statement[0] != statementVersion {
		return nil, fmt.Errorf("the %s has format %d, and this tidecast reads %d", k, statement[0], statementVersion)
	}
	if verify == nil {
		verify = ed25519.Verify
	}
	if !verify(key, k.message(statement[:end]), statement[end:]) {
		return nil, fmt.Errorf("the %s is not signed by this site", k)
	}
	return statement[1:end], nil
}

func appendMember(to []byte, m Member) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(m.ID))
	to = append(to, m.SignKey...)
	to = append(to, m.LinkKey[:]...)
	if m.Teams == "" {
		return append(append(to, byte(len(m.Name))), m.Name...)
	}
	to = append(append(to, byte(len(m.Name))|hasTeams), m.Name...)
	return append(append(to, byte(len(m.Teams))), m.Teams...)
}

func cutMember(from []byte) (m Member, rest []byte, err error) {
	if len(from) < memberHead || len(from) < memberHead+int(from[memberHead-1]&^hasTeams) {
		return Member{}, nil, errMalformed
	}
	end := memberHead + int(from[memberHead-1]&^hasTeams)
	m = Member{
		ID:      ID(binary.BigEndian.Uint32(from)),
		SignKey: append(ed25519.PublicKey(nil), from[4:36]...),
		LinkKey: [32]byte(from[36:68]),
		Name:    string(from[memberHead:end]),
	}
	if rest = from[end:]; from[memberHead-1]&hasTeams == 0 {
		return m, rest, nil
	} else if len(rest) == 0 || len(rest) <= int(rest[0]) {
		return Member{}, nil, errMalformed
	}
	m.Teams = string(rest[1:][:rest[0]])
	return m, rest[1+len(m.Teams):], nil
}

// CheckCertificate returns the member that this site vouches for in certificate.
func (i *Identity) CheckCertificate(certificate []byte, verify Verifier) (Member, error) {
	body, err := certificateKind.open(i.SiteKey, verify, certificate)
	if err != nil {
		return Member{}, err
	}
	member, _, err := cutMember(body)
	return member, err
}

// CheckRoster returns the members that this site lists in roster.
func (i *Identity) CheckRoster(roster []byte, verify Verifier) ([]Member, error) {
	body, err := rosterKind.open(i.SiteKey, verify, roster)
	if err != nil {
		return nil, err
	}
	return cutMembers(body)
}

func appendMembers(to []byte, members []Member) []byte {
	for _, member := range members {
		to = appendMember(to, member)
	}
	return to
}

func cutMembers(from []byte) (members []Member, err error) {
	for len(from) > 0 {
		var member Member
		if member, from, err = cutMember(from); err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}
