package uplink

import (
	"iter"
	"math/big"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger"
)

const (
	// mostTrails bounds the questions whose way a relay remembers. A sender asks again.
	mostTrails = 1 << 14
	// longestDetail keeps an answer within a message.
	longestDetail = 400
	noSubject     = "no subject"
)

// standing is how a report stands at the post.
type standing uint8

const (
	published  standing = iota + 1 // at the answer's Cursor, and see detailOf
	held                           // whole, and the detail says what it waits for, if that is known
	incomplete                     // the detail has a bit for each piece that is lacking
	barred                         // the post keeps none of it, and the detail says why
	renumbered                     // the post keeps none of it, and the detail is a renumbering
	dated                          // it is an inquiry, and the detail is a dating
	doubted                        // held, but the post cannot tell whether it has published it before, so later urgent ones may pass; or it is a kept one that is out of turn
	unused                         // it is asked about its novelty, and has not been published
	untraced                       // likewise, but the post lacks the history to tell
)

type verdict struct {
	Name     name
	Standing standing
	Cursor   ledger.Cursor
}

// answer is for a sender to which the stream has said nothing: it may have been off when its report went by, or be far behind.
type answer struct {
	verdict
	detail []byte
}

func (a *assembly) lacks() []byte {
	var bits big.Int
	for i, p := range a.pieces {
		if p == nil {
			bits.SetBit(&bits, i, 1)
		}
	}
	return bits.Bytes()
}

// lacking undoes assembly.lacks, for a report of so many pieces.
func (a answer) lacking(count int) (indexes []int) {
	bits := new(big.Int).SetBytes(a.detail)
	for i := range count {
		if bits.Bit(i) == 1 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (n *notary) sealAnswer(a answer) (message []byte) {
	_, secret := n.Stream.PostKeys()
	return append([]byte{kindAnswer}, n.sign(secret, answerDomain, encode(a.verdict, a.detail[:min(len(a.detail), longestDetail)]))...)
}

// openAnswer believes only the post that this node follows.
func (n *notary) openAnswer(raw []byte) (a answer, sound bool) {
	key, _ := n.Stream.PostKeys()
	a.detail, sound = decode(n.signed(key, answerDomain, raw), &a.verdict)
	return a, sound
}

// trails has the ports by which questions about each report came.
type trails map[name][control.MaxPorts]bool

func (t *trails) note(about name, port control.Port) {
	if *t == nil || len(*t) >= mostTrails {
		*t = trails{}
	}
	ports := (*t)[about]
	ports[port] = true
	(*t)[about] = ports
}

// take forgets them, so that no answer goes round a loop.
func (t *trails) take(about name) iter.Seq[control.Port] {
	ports := (*t)[about]
	delete(*t, about)
	return func(yield func(control.Port) bool) {
		for port, asked := range ports {
			if asked && !yield(control.Port(port)) {
				return
			}
		}
	}
}
