package site

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math"
)

const (
	// AppointmentSize and RevocationSize are the lengths of those statements.
	AppointmentSize = 1 + 4 + ed25519.PublicKeySize + ed25519.SignatureSize
	RevocationSize  = AppointmentSize + 4

	numberRevocationSize = 1 + 4 + ed25519.SignatureSize

	// AnyTerm, as a LastTerm, leaves every term standing.
	AnyTerm = math.MaxUint32
	// Nobody is the ID in the revocation of a SharedKey.
	Nobody ID = math.MaxUint32
)

// Appointment is the site's word that a member's own key may sign as the post.
type Appointment struct {
	ID  ID
	Key ed25519.PublicKey
}

// Revocation ends a key for good. Revocations are independent of each other, and may spread in any order.
type Revocation struct {
	// ID is for showing, since two members can have been given one number. It is all that version 1 said.
	ID  ID
	Key ed25519.PublicKey // nil from version 1
	// LastTerm is the highest count of a term under Key that stands. No clock can tell what a post
	// signed before its revocation, and the history that it made must stay whole.
	LastTerm uint32
}

func appendNamed(id ID, key ed25519.PublicKey) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(id)), key...)
}

func cutNamed(body []byte) (id ID, key ed25519.PublicKey, rest []byte) {
	const end = 4 + ed25519.PublicKeySize
	return ID(binary.BigEndian.Uint32(body)), bytes.Clone(body[4:end]), body[end:]
}

// Appoint returns a member's appointment as CheckAppointment reads it.
func (a *Authority) Appoint(member Member) []byte {
	return appointmentKind.sign(a.siteSecret, appendNamed(member.ID, member.SignKey))
}

// CheckAppointment returns the member that this site has appointed.
func (i *Identity) CheckAppointment(statement []byte, verify Verifier) (Appointment, error) {
	body, err := appointmentKind.open(i.SiteKey, verify, statement)
	if err != nil {
		return Appointment{}, err
	}
	if len(statement) != AppointmentSize {
		return Appointment{}, errMalformed
	}
	id, key, _ := cutNamed(body)
	return Appointment{id, key}, nil
}

// Sign returns a revocation as CheckRevocation reads it.
func (a *Authority) Sign(r Revocation) []byte {
	return revocationKind.sign(a.siteSecret, binary.BigEndian.AppendUint32(appendNamed(r.ID, r.Key), r.LastTerm))
}

// CheckRevocation returns what this site has revoked.
func (i *Identity) CheckRevocation(statement []byte, verify Verifier) (Revocation, error) {
	if len(statement) == numberRevocationSize {
		body, err := numberRevocationKind.open(i.SiteKey, verify, statement)
		if err != nil {
			return Revocation{}, err
		}
		return Revocation{ID: ID(binary.BigEndian.Uint32(body)), LastTerm: AnyTerm}, nil
	}
	body, err := revocationKind.open(i.SiteKey, verify, statement)
	if err != nil {
		return Revocation{}, err
	}
	if len(statement) != RevocationSize {
		return Revocation{}, errMalformed
	}
	id, key, rest := cutNamed(body)
	return Revocation{id, key, binary.BigEndian.Uint32(rest)}, nil
}
