package keep

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

const (
	// proofLife is how long a challenge or a proof is remembered, and challengeGap how long a tablet waits for one before it asks again.
	proofLife, challengeGap = 10 * time.Second, 5 * time.Second
	// maxNotes bounds the challenges and the proofs that a node remembers.
	maxNotes = 4096
)

// Trust is how much one member's proof weighs.
type Trust int

const (
	None Trust = iota
	// Half is a tablet's, since any one of them may have been stolen.
	Half
	// Full is the post's or a spare's. Those never shed.
	Full
)

// copyAt is one member's copy of a segment.
type copyAt struct {
	id      site.ID
	segment uint32
}

func (c copyAt) subject() uint64 { return uint64(c.segment)<<24 ^ uint64(c.id) }

// note is the latest challenge or proof of a copy.
type note struct {
	round uint32
	at    time.Duration
	// A proof has trust until it is spent, if its challenge is known. That was made or heard at askedAt.
	trust   Trust
	askedAt time.Duration
	held    store.Spans
	// overheard says that the challenge was another tablet's, and may be older than it looks.
	overheard bool
}

type notes[Copy comparable] map[Copy]note

func (n notes[Copy]) isNews(c Copy, round uint32) bool {
	old, known := n[c]
	return after(round, old.round) && (known || len(n) < maxNotes)
}

func (n *notes[Copy]) put(c Copy, news note) {
	if *n == nil {
		*n = notes[Copy]{}
	}
	(*n)[c] = news
}

// proofs is what a node has heard and said of reading segments, in one epoch.
type proofs struct {
	challenges, proven notes[copyAt]
	// given has the round of this node's last proof of each segment, and reading those that it is reading.
	given, reading notes[copyAt]
	handover
}

func (k *Keeper) forgetProofs(now time.Duration, gone func(site.ID) bool) {
	lapsed := func(c copyAt, n note) bool { return now >= n.at+proofLife || gone(c.id) }
	maps.DeleteFunc(k.challenges, lapsed)
	maps.DeleteFunc(k.proven, lapsed)
	maps.DeleteFunc(k.questions, func(c copyAt, _ note) bool {
		return !slices.ContainsFunc(k.answers, func(a answer) bool { return a.ID == c.id })
	})
	old := func(_ ward, n note) bool { return lapsed(copyAt{id: k.self.Post}, n) }
	maps.DeleteFunc(k.pleas, old)
	maps.DeleteFunc(k.kept, old)
}

// unsigned cuts the signature off a tail.
func unsigned(tail []byte) ([]byte, bool) {
	end := len(tail) - ed25519.SignatureSize
	return tail[:max(end, 0)], end >= 0
}

// challenge asks those members to read their copies.
func (k *Keeper) challenge(now time.Duration, segment uint32, ids []site.ID) {
	if len(ids) == 0 {
		return
	}
	for _, id := range ids {
		k.challenges.put(copyAt{id, segment}, note{round: k.round, at: now})
	}
	others, _ := binary.Append(nil, binary.BigEndian, ids[1:]) // an ID has a fixed size
	k.node.Flood(copyAt{ids[0], segment}.subject(), message.Encode(message.Challenge{Epoch: k.own.Epoch, ID: ids[0], Round: k.round, Segment: segment}, others))
}

func (k *Keeper) hearChallenge(now time.Duration, heard message.Challenge, tail []byte, pass func(subject uint64)) bool {
	ids := make([]site.ID, min(len(tail)/binary.Size(heard.ID), maxAnswers))
	_, _ = binary.Decode(tail, binary.BigEndian, ids) // the tail is long enough
	ids = slices.DeleteFunc(append(ids, heard.ID), func(id site.ID) bool { return !k.challenges.isNews(copyAt{id, heard.Segment}, heard.Round) })
	if heard.Epoch != k.own.Epoch || len(ids) == 0 {
		return false
	}
	k.enter(now, heard.Round)
	pass(copyAt{heard.ID, heard.Segment}.subject())
	for _, id := range ids {
		k.challenges.put(copyAt{id, heard.Segment}, note{round: heard.Round, at: now})
	}
	if slices.Contains(ids, k.own.ID) {
		k.prove(now, copyAt{k.own.ID, heard.Segment})
	}
	return true
}

func (k *Keeper) hearOfProof(now time.Duration, raw []byte, pass func(subject uint64)) bool {
	if heard, tail, ok := message.Decode[message.Challenge](raw); ok {
		return k.hearChallenge(now, heard, tail, pass)
	}
	heard, tail, ok := message.Decode[message.Proof](raw)
	tail, signed := unsigned(tail)
	c := copyAt{heard.ID, heard.Segment}
	if !ok || !signed || len(tail) < 2 || heard.Epoch != k.own.Epoch || c.id == k.own.ID || !k.proven.isNews(c, heard.Round) {
		return false
	}
	end := min(2+int(binary.BigEndian.Uint16(tail)), len(tail))
	trust := k.node.Trust(c.id, tail[2:end], raw)
	if trust == None {
		return false
	}
	proof := note{round: heard.Round, at: now, held: decodeRuns(tail[end:], k.segment)}
	if question, open := k.questions[c]; open && !after(question.round, heard.Round) {
		proof.trust, proof.askedAt, proof.overheard = trust, question.at, question.overheard
		delete(k.questions, c)
	} else if challenge, known := k.challenges[c]; known && !after(challenge.round, heard.Round) {
		proof.trust, proof.askedAt, proof.overheard = trust, challenge.at, true
	}
	k.proven.put(c, proof)
	pass(c.subject())
	return k.asked != 0
}

// prove reads this node's copy, unless its last reading began after the challenge. One reading serves all who ask.
func (k *Keeper) prove(now time.Duration, c copyAt) {
	packets, epoch, round := k.packetsOf(c.segment), k.own.Epoch, k.round
	if _, busy := k.reading[c]; busy || !after(k.challenges[c].round, k.given[c].round) || k.self.Present.Within(packets) == 0 {
		return
	}
	k.reading.put(c, note{})
	k.node.Prove(now, packets.From, func(now time.Duration, held store.Spans) {
		if epoch != k.own.Epoch {
			return
		}
		delete(k.reading, c)
		k.given.put(c, note{round: round})
		credential := k.node.Credential()
		tail := append(binary.BigEndian.AppendUint16(nil, uint16(len(credential))), credential...)
		tail = append(tail, encodeRuns(held, k.segment, runsRoom-len(tail))...)
		k.node.Flood(c.subject(), k.node.Sign(message.Proof{Epoch: epoch, ID: c.id, Round: round, Segment: c.segment}, tail))
		k.prove(now, c)
	})
}
