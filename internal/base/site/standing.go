package site

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
)

// AppointmentSize is the length of that statement.
const AppointmentSize = 1 + 4 + ed25519.PublicKeySize + ed25519.SignatureSize

// Appointment is the site's word that a member's own key may sign as the post.
type Appointment struct {
	ID  ID
	Key ed25519.PublicKey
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
