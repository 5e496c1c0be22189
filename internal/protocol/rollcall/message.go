package rollcall

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"golang.org/x/crypto/curve25519"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// The kinds of message.
const (
	kindCall = iota + 1
	kindReceipts
	kindProofs
)

const (
	proofSize = 8
	// longestReceipt has room for a certificate and an answer to every question.
	longestReceipt = 600

	callDomain, receiptDomain = "tidecast roll call\x00", "tidecast order receipt\x00"
)

// call is the post's list of the orders that it wants to hear about.
type call struct {
	heading
	questions []question
}

type heading struct {
	Epoch  uint64
	Serial uint32
	// Known is how many numbers the post's roster covers. A later member adds its certificate to its receipts.
	Known   site.ID
	LinkKey [32]byte
}

// question asks about the order of that name, which is in those packets. Its number is used once in an epoch.
type question struct {
	number   uint64
	name     packet.Origin
	from, to uint64
}

func (c *Config) signCall(secret ed25519.PrivateKey, made call) []byte {
	raw, _ := binary.Append([]byte{kindCall}, binary.BigEndian, made.heading) // it has a fixed size
	for _, q := range made.questions {
		for _, field := range []uint64{q.number, uint64(q.name.Term.Count), q.name.Term.Nonce >> 32, q.name.Term.Nonce & math.MaxUint32, q.name.Seq, q.from, q.to - q.from} {
			raw = binary.AppendUvarint(raw, field)
		}
	}
	return append(raw, ed25519.Sign(secret, c.statement(callDomain, raw))...)
}

func (c *Config) statement(domain string, raw []byte) []byte {
	return slices.Concat([]byte(domain), c.Identity.Site[:], raw)
}

// signedByPost is for a call that readCall has found sound.
func (c *Config) signedByPost(signed []byte) bool {
	key, _ := c.Stream.PostKeys()
	end := len(signed) - ed25519.SignatureSize
	return key != nil && c.Verify(key, c.statement(callDomain, signed[:end]), signed[end:])
}

func readCall(signed []byte) (c call, sound bool) {
	end := len(signed) - ed25519.SignatureSize
	if end < 1 {
		return c, false
	}
	size, err := binary.Decode(signed[1:end], binary.BigEndian, &c.heading)
	in := wire.NewReader(signed[1+size : end])
	for in.Len() > 0 && in.OK() {
		q := question{number: in.Uvarint()}
		q.name = packet.Origin{Term: packet.Term{Count: uint32(in.Uvarint()), Nonce: in.Uvarint()<<32 | in.Uvarint()}, Seq: in.Uvarint()}
		q.from = in.Uvarint()
		q.to = q.from + in.Uvarint()
		c.questions = append(c.questions, q)
	}
	return c, err == nil && in.OK() && len(c.questions) <= mostQuestions
}

// proof is a code over a receipt, under a key that only its tablet and the post can work out. The receipt carries the proof's
// hash as its tag, and the post confirms it with the proof itself. So any relay can tell which receipt that is for.
type (
	proof [proofSize]byte
	tag   [proofSize]byte
)

func (p proof) tag() tag {
	sum := sha256.Sum256(p[:])
	return tag(sum[:])
}

// sharedKey is nil for a link key that would keep no secret.
func (c *Config) sharedKey(other [32]byte) []byte {
	key, _ := curve25519.X25519(c.Identity.LinkSecret[:], other[:])
	return key
}

func (c *Config) prove(key, words []byte) proof {
	mac := hmac.New(sha256.New, key)
	mac.Write(binary.BigEndian.AppendUint64(c.statement(receiptDomain, words), c.Stream.Epoch()))
	return proof(mac.Sum(nil))
}

// receipt is a tablet's answers to some questions. Each is twice the question's number, plus one if it is acknowledged.
//
//	tablet | n | certificate (n) | n | answers (n bytes of varints) | tag
type receipt struct {
	tablet                    site.ID
	certificate, answers, raw []byte
}

func (r receipt) words() []byte { return r.raw[:len(r.raw)-proofSize] }
func (r receipt) tag() tag      { return tag(r.raw[len(r.raw)-proofSize:]) }

func (c *Config) sealReceipt(key []byte, r receipt) (receipt, proof) {
	r.raw = binary.AppendUvarint(nil, uint64(r.tablet))
	for _, section := range [][]byte{r.certificate, r.answers} {
		r.raw = append(binary.AppendUvarint(r.raw, uint64(len(section))), section...)
	}
	p := c.prove(key, r.raw)
	t := p.tag()
	r.raw = append(r.raw, t[:]...)
	return r, p
}

func readReceipts(body []byte) iter.Seq[receipt] {
	return func(yield func(receipt) bool) {
		for in := wire.NewReader(body); in.Len() > 0; {
			start, tablet := len(body)-in.Len(), in.Uvarint()
			r := receipt{tablet: site.ID(tablet), certificate: in.Section(), answers: in.Section()}
			if in.Bytes(proofSize); !in.OK() || tablet >= site.MaxMembers {
				return
			}
			if r.raw = body[start : len(body)-in.Len()]; len(r.raw) > longestReceipt || !yield(r) {
				return
			}
		}
	}
}

func appendAnswer(answers []byte, number uint64, state State) []byte {
	return binary.AppendUvarint(answers, number<<1|uint64(state-Received))
}

func readAnswers(answers []byte) iter.Seq2[uint64, State] {
	return func(yield func(uint64, State) bool) {
		for in := wire.NewReader(answers); in.Len() > 0; {
			if answer := in.Uvarint(); !in.OK() || !yield(answer>>1, Received+State(answer&1)) {
				return
			}
		}
	}
}
