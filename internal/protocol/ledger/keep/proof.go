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
	// proofLife is how long a proof counts once it has come, and challengeGap how long a tablet waits for one before it asks again.
	proofLife, challengeGap = 10 * time.Second, 5 * time.Second
	// freshTime is how long after a proof has come a tablet may delete on it. The copy that was read may be lost at any time.
	freshTime = time.Second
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
	trust Trust
	held  store.Spans
}

func (n note) isFresh(now time.Duration) bool { return now < n.at+freshTime }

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
	old := func(_ ward, n note) bool { return lapsed(copyAt{id: k.self.Post}, n) }
	maps.DeleteFunc(k.pleas, old)
	maps.DeleteFunc(k.kept, old)
}

// unsigned cuts the signature off a tail.
func unsigned(tail []byte) ([]byte, bool) {
	end := len(tail) - ed25519.SignatureSize
	return tail[:max(end, 0)], end >= 0
}

// challenge asks a member to read its copy, unless somebody has just done so.
func (k *Keeper) challenge(now time.Duration, c copyAt) {
	if last := k.challenges[c]; after(k.asked, last.round) || now >= last.at+challengeGap && after(k.round, last.round) {
		k.challenges.put(c, note{round: k.round, at: now})
		k.node.Flood(c.subject(), message.Encode(message.Challenge{Epoch: k.own.Epoch, ID: c.id, Round: k.round, Segment: c.segment}, nil))
	}
}

func (k *Keeper) hearOfProof(now time.Duration, raw []byte, pass func(subject uint64)) bool {
	if heard, _, ok := message.Decode[message.Challenge](raw); ok {
		c := copyAt{heard.ID, heard.Segment}
		if heard.Epoch != k.own.Epoch || !k.challenges.isNews(c, heard.Round) {
			return false
		}
		k.enter(now, heard.Round)
		if k.challenges.put(c, note{round: heard.Round, at: now}); c.id == k.own.ID {
			k.prove(now, c)
		} else {
			pass(c.subject())
		}
		return true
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
	k.proven.put(c, note{heard.Round, now, trust, decodeRuns(tail[end:], k.segment)})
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

// isProven reports whether members whose word has Full weight together have read all that this node has of a segment,
// since it asked, and whether the last of their proofs is fresh. Two slow disks might never end their readings together.
// Tablets must not each shed on the others' proofs, so one counts only if it is from a later round than this
// node's own last, or from the same round and a lower number. The last in that order keeps its copy.
func (k *Keeper) isProven(now time.Duration, segment uint32) (proven, fresh bool) {
	own, weight := k.given[copyAt{k.own.ID, segment}].round, None
	for c, p := range k.proven {
		outranks := p.trust == Full || after(p.round, own) || p.round == own && c.id < k.own.ID
		if c.segment == segment && p.trust != None && !after(k.asked, p.round) && outranks && k.replaces(p.held, segment) && !k.isDisowned(c, p) {
			weight, fresh = weight+p.trust, fresh || p.isFresh(now)
		}
	}
	return weight >= Full, weight >= Full && fresh
}

// isDisowned reports that a member has answered a later round than that of its proof, and no longer claims the copy.
func (k *Keeper) isDisowned(c copyAt, proof note) bool {
	return slices.ContainsFunc(k.answers, func(a answer) bool {
		return a.ID == c.id && after(a.Round, proof.round) && c.segment < a.Old && !includes(a.held, k.own.held, k.packetsOf(c.segment))
	})
}

// spendProofs takes the weight from a segment's proofs, and lets their members be challenged again at once. The notes stay, so
// that the same proofs are not news.
func (k *Keeper) spendProofs(now time.Duration, segment uint32) {
	for c, p := range k.proven {
		if c.segment != segment {
			continue
		}
		p.trust = None
		k.proven[c] = p
		if last := k.challenges[c]; !after(last.round, p.round) {
			k.challenges.put(c, note{round: p.round, at: now - challengeGap})
			if k.round == p.round {
				k.calledAt = now - askGap - k.turn() // a challenge needs a new round
			}
		}
	}
}
