package seal

import (
	"bytes"
	"math"
	"slices"
	"time"
)

const (
	// resend is just over a round trip on the slowest radio.
	resend = 70 * time.Millisecond
	// maxHeard bounds the different hellos that are remembered, and so the answers that can be owed.
	maxHeard = 32
	// echoSize is how much of a hello its answer repeats, so that answers to others cost nothing to drop.
	echoSize = 8
)

// RetryAt is when to repeat a frame that was first and last sent at those times. The first few tries are quick,
// since loss is the likely cause. Then the gaps grow, or the tries would add to a queue that is holding them up.
func RetryAt(first, last time.Duration) time.Duration { return last + max(resend, (last-first)/3) }

// handshake decides what to send and when. Each end starts a Noise exchange of its own:
//
//	hello:  the first Noise message, carrying the sender's certificate
//	answer: the second, carrying the sender's own hello
//
// A hello may be a replay, so it is answered and changes nothing. An answer to this end's hello is
// fresh, and says which hello is the peer's live one. Only that settles the keys.
type handshake struct {
	exchange

	began    time.Duration
	helloDue time.Duration // math.MaxInt64 once settled

	heard   []*response // once settled, the peer's live hello alone
	settled bool
	owed    []*response // of those heard, each at most once, so that replays get no more than their turn
	owedAt  time.Duration
}

func newHandshake(now time.Duration, config *Config) *handshake {
	return &handshake{exchange: newExchange(config), began: now, helloDue: now}
}

func (h *handshake) deadline() time.Duration {
	if len(h.owed) > 0 {
		return min(h.owedAt, h.helloDue)
	}
	return h.helloDue
}

func (h *handshake) next(now time.Duration) []byte {
	if now >= h.helloDue {
		h.helloDue = RetryAt(h.began, now)
		return slices.Concat([]byte{helloFrame}, h.hello)
	}
	if len(h.owed) == 0 {
		return nil
	}
	owed := h.owed[0]
	h.owed = h.owed[1:]
	return slices.Concat([]byte{answerFrame}, owed.hello[:echoSize], owed.answer)
}

func (h *handshake) recall(hello []byte) *response {
	for _, r := range h.heard {
		if bytes.Equal(r.hello, hello) {
			return r
		}
	}
	return nil
}

func (h *handshake) hearHello(now time.Duration, hello []byte) {
	r := h.recall(hello)
	if r == nil {
		if h.settled || len(h.owed) == maxHeard {
			return
		}
		var err error
		if r, err = h.respond(hello); err != nil {
			return
		}
		if len(h.heard) == maxHeard {
			h.heard = slices.Clone(h.owed)
		}
		h.heard = append(h.heard, r)
	}
	h.owe(now, r)
}

func (h *handshake) owe(now time.Duration, r *response) {
	if !slices.Contains(h.owed, r) {
		h.owed, h.owedAt = append(h.owed, r), now
	}
}

// hearAnswer returns the response to the peer's live hello if the frame settles the handshake, and otherwise nil.
func (h *handshake) hearAnswer(now time.Duration, frame []byte) (live *response, receiveKey [32]byte) {
	answer, ours := bytes.CutPrefix(frame, h.hello[:echoSize])
	if !ours {
		return nil, receiveKey
	}
	proof, err := h.finish(answer)
	if err != nil {
		return nil, receiveKey
	}
	live = h.recall(proof.hello)
	unheard := live == nil
	if unheard {
		if live, err = h.respond(proof.hello); err != nil {
			return nil, receiveKey
		}
	}
	if live.peer.LinkKey != proof.linkKey {
		return nil, receiveKey
	}
	h.owed = slices.DeleteFunc(h.owed, func(r *response) bool { return r != live })
	if unheard {
		h.owe(now, live)
	}
	h.heard, h.settled, h.helloDue = []*response{live}, true, math.MaxInt64
	return live, proof.receiveKey
}
