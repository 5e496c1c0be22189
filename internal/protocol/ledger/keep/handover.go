package keep

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// Minder has the post take in a segment of a branch and read it from its disk. It later says what it found whole.
type Minder func(now time.Duration, branch packet.Term, segment uint32, done func(now time.Duration, held store.Spans))

// ward is a segment of a branch.
type ward struct {
	branch  packet.Term
	segment uint32
}

func (w ward) subject() uint64 { return w.branch.Nonce + uint64(w.segment) }

// handover is what a node has heard and asked of the post's keeping of those, in one epoch. It goes by the rounds of the roll.
type handover struct {
	pleas, kept notes[ward]
	// pleading is this node's own, for which an answer is recent enough from the round pleadedIn on. That is 0 while there is none.
	pleading  ward
	pleadedIn uint32
	pleadedAt time.Duration
}

// HandOver asks the post to keep a segment of a branch. Ask again until it has answered, with what it has read since.
func (k *Keeper) HandOver(now time.Duration, branch packet.Term, segment uint32) (held store.Spans, answered bool) {
	w, next := ward{branch, segment}, max(k.round+1, 1)
	if k.pleading != w || k.pleadedIn == 0 {
		k.pleading, k.pleadedIn, k.pleadedAt = w, next, now
	}
	if answer := k.kept[w]; !after(k.pleadedIn, answer.round) {
		by := k.pleadedAt + k.life()
		if k.allowFor(answer.at - k.pleadedAt); now < by {
			k.pleadedIn = 0
			return answer.held, true
		}
		k.pleadedIn, k.pleadedAt = next, now
	}
	if last := k.pleas[w]; after(k.pleadedIn, last.round) || now >= last.at+challengeGap {
		if after(k.pleadedIn, k.round) || !after(k.round, last.round) {
			k.enter(now, next)
		}
		k.pleas.put(w, note{round: k.round, at: now})
		k.node.Flood(w.subject(), message.Encode(message.Plea{Epoch: k.own.Epoch, Branch: branch, Round: k.round, Segment: segment}, nil))
	}
	return nil, false
}

// HearOfHandover is Hear for a Plea or a Custody.
func (k *Keeper) HearOfHandover(now time.Duration, raw []byte, mind Minder, pass func(subject uint64)) bool {
	if heard, _, ok := message.Decode[message.Plea](raw); ok {
		w := ward{heard.Branch, heard.Segment}
		if heard.Epoch != k.own.Epoch || !k.pleas.isNews(w, heard.Round) {
			return false
		}
		k.enter(now, heard.Round)
		if k.pleas.put(w, note{round: heard.Round, at: now}); k.own.ID != k.self.Post {
			pass(w.subject())
			return true
		}
		answer := message.Custody(heard)
		answer.Round = k.round
		mind(now, w.branch, w.segment, func(_ time.Duration, held store.Spans) {
			if answer.Epoch == k.own.Epoch {
				k.node.Flood(w.subject(), k.node.Sign(answer, encodeRuns(held, k.segment, runsRoom)))
			}
		})
		return true
	}
	heard, tail, ok := message.Decode[message.Custody](raw)
	runs, signed := unsigned(tail)
	w := ward{heard.Branch, heard.Segment}
	if !ok || !signed || heard.Epoch != k.own.Epoch || k.own.ID == k.self.Post || !k.kept.isNews(w, heard.Round) || k.node.Trust(k.self.Post, nil, raw) == None {
		return false
	}
	k.kept.put(w, note{round: heard.Round, at: now, held: decodeRuns(runs, k.segment)})
	pass(w.subject())
	return k.pleadedIn != 0
}
