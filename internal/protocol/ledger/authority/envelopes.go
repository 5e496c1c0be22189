package authority

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// envelopesSigned keeps books, which are long, to a small part of a key's quota.
const envelopesSigned = 256

// Envelope is a fact that any release can check, keep and pass on. See message.Envelope.
type Envelope struct {
	Topic message.Topic
	Needs level.Level
	Body  []byte
	// Signer has a number and a key, once it is signed. The shared key's number is site.Nobody.
	Signer site.Member
}

// addEnvelope keeps a revoked key's too, so that nodes agree on their facts whichever they heard first.
func (k *Keys) addEnvelope(heard message.Envelope, tail, raw []byte) bool {
	if int(heard.Size) > len(tail) {
		return false
	}
	body, appointment := tail[:heard.Size], tail[heard.Size:]
	by, ok := k.signer(appointment, raw)
	if !ok {
		return false
	}
	signer := site.Member{ID: by.ID, SignKey: slices.Clone(by.Key)}
	body = bytes.Clone(body)
	if k.envelopes = append(k.envelopes, Envelope{heard.Topic, heard.Needs, body, signer}); heard.Topic == message.TopicBook {
		k.addBookPiece(body)
	}
	k.needed = max(k.needed, heard.Needs)
	return true
}

func (k *Keys) envelopesBy(signer site.Member) (count int) {
	for _, e := range k.envelopes {
		if e.Signer.SignKey.Equal(signer.SignKey) {
			count++
		}
	}
	return count
}

// Envelopes lists those on a topic whose signers are in good standing. Their order differs from node to node.
func (k *Keys) Envelopes(topic message.Topic) []Envelope { return k.envelopesOn(topic, false) }

// RevokedEnvelopes lists the others. A thief can sign one at any time, so they count for nothing until a post signs them again.
func (k *Keys) RevokedEnvelopes(topic message.Topic) []Envelope { return k.envelopesOn(topic, true) }

func (k *Keys) envelopesOn(topic message.Topic, revoked bool) []Envelope {
	return slices.DeleteFunc(slices.Clone(k.envelopes), func(e Envelope) bool { return e.Topic != topic || k.Shuns(&e.Signer) != revoked })
}

func (k *Keys) envelopeSigner() site.Member {
	signer := k.me.Member
	if k.Appointment == nil {
		signer.SignKey = k.me.SharedKey
	}
	return signer
}

// SignEnvelope signs with the key of this node's ballots. The same envelope gives the same fact again.
func (k *Keys) SignEnvelope(e Envelope) ([]byte, error) {
	signer := k.envelopeSigner()
	switch {
	case !k.me.IsPost() || k.Shuns(&k.me.Member) || k.Shuns(&signer):
		return nil, errors.New("only a post or spare that is not revoked can sign a fact")
	case e.Needs > k.Levels.Newest:
		return nil, fmt.Errorf("this node speaks %v, and cannot sign a fact of level %d", k.Levels, e.Needs)
	case k.envelopesBy(signer) >= envelopesSigned:
		return nil, fmt.Errorf("this node's key has signed its %d facts; use a spare", envelopesSigned)
	}
	fact := k.SignAsBidder(message.Envelope{Topic: e.Topic, Needs: e.Needs, Size: uint16(len(e.Body))}, slices.Concat(e.Body, k.Appointment))
	if len(fact) > control.MaxMessage {
		return nil, fmt.Errorf("a fact of %d bytes is %d too long", len(e.Body), len(fact)-control.MaxMessage)
	}
	return fact, nil
}

// ErrOutdated is at the root of what Outdated returns.
var ErrOutdated = errors.New("this node's release is too old for the site")

// Outdated says why this node must neither vote nor lead, or is nil: it holds a fact that it must understand, and cannot.
func (k *Keys) Outdated() error {
	if k.needed <= k.Levels.Newest {
		return nil
	}
	for _, e := range k.envelopes {
		if e.Needs > k.Levels.Newest && !k.Shuns(&e.Signer) {
			name := cmp.Or(k.members[e.Signer.ID].Name, fmt.Sprint("member ", e.Signer.ID))
			return fmt.Errorf("%w: it speaks %v, and %s has signed a fact of level %d", ErrOutdated, k.Levels, name, e.Needs)
		}
	}
	return nil
}
