// Package rollcall tells the post who has received an urgent update, and who has acknowledged it.
//
//	caller.go   the post signs a call that names some orders, and keeps a roll for each
//	book.go     each node keeps on its disk what it has received and acknowledged
//	answer.go   it answers a call with a receipt, until the post confirms that
//	relay.go    receipts go uphill many to a frame, and confirmations retrace their ways
//
// A site with no urgent update sends and writes nothing for it. See docs/design/receipts.md.
package rollcall

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// State is how far an order has got with one tablet.
type State uint8

// Each includes the one before.
const (
	Missing State = iota
	Received
	Acknowledged
)

// Config is what a roll call needs from its node.
type Config struct {
	Identity *site.Identity
	FS       vfs.FS
	Disk     ledger.Disk
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	Stream Stream
	// Roster has the post's members, in order.
	Roster func() []site.Member
	// Uphill is a link's frames a second if it leads nearer to the post, and otherwise 0.
	Uphill func(control.Port) float64
	Outbox control.Outbox
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Quiet() (from, to uint64)
	Holds(from, to uint64) bool
	Regain(from, to uint64) (held, coming bool)
	OrdersIn(n uint64) (orders []ledger.Order, quiet uint64)
	OrderAt(seq uint64) (ledger.Order, bool)
	LikenessAt(at ledger.Cursor) ledger.Likeness
	OnUrgent(note func(ledger.Update, ledger.Likeness))
	Complete(at ledger.Cursor) ledger.Cursor
	Shuns(member *site.Member) bool
	PostKeys() (ed25519.PublicKey, ed25519.PrivateKey)
}

const (
	// callKey is in no batch's use, since theirs count from 1.
	callKey = 0
	// keptCalls is how many of a neighbour's calls are kept. They may come out of order, and before their term.
	keptCalls = 4
)

// RollCall is one node's part. It is a control.Party.
type RollCall struct {
	config Config
	book   book
	relay  relay
	heard  [control.MaxPorts][][]byte

	// These start afresh in each epoch.
	epoch    uint64
	signed   []byte // the newest call
	answerer answerer
	caller   *caller // nil on any node but the post
}

// New reads what the node has received and acknowledged.
func New(config Config) *RollCall {
	if config.Verify == nil {
		config.Verify = ed25519.Verify
	}
	r := &RollCall{config: config}
	r.book = book{Config: &r.config}
	r.relay = relay{Config: &r.config, due: control.Never}
	_ = r.book.open() // it is tried until it has all been read
	config.Stream.OnUrgent(r.noteRead)
	r.forgetCall()
	return r
}

func (r *RollCall) noteRead(u ledger.Update, likeness ledger.Likeness) {
	name := u.FirstPlace()
	if r.book.receive(name, placeOf(u.Cursor), likeness) && r.book.state(name) == Acknowledged {
		r.answerer.stir(0)
	}
}

func (r *RollCall) forgetCall() {
	r.signed, r.caller, r.answerer = nil, nil, answerer{Config: &r.config, book: &r.book, due: control.Never}
}

func (r *RollCall) isOutdated() bool {
	return r.epoch != r.config.Stream.Epoch() || r.caller == nil && r.config.Stream.Leads()
}

func (r *RollCall) followPost(now time.Duration) {
	if epoch := r.config.Stream.Epoch(); epoch != r.epoch {
		r.epoch = epoch
		r.forgetCall()
		r.relay.dropAll()
		for port, calls := range r.heard {
			for _, signed := range calls {
				r.considerCall(now, control.Port(port), signed)
			}
		}
	}
	if r.caller == nil && r.config.Stream.Leads() {
		r.caller = newCaller(&r.config)
	}
}

// Joined implements control.Party.
func (r *RollCall) Joined(_ time.Duration, port control.Port, _ site.Member) {
	if r.relay.joined[port] = true; r.signed != nil {
		r.config.Outbox.Tell(port, callKey, r.signed, control.Idle)
	}
}

// Left implements control.Party. Receipts that were on the link are lost, and their tablets try again.
func (r *RollCall) Left(_ time.Duration, port control.Port) {
	r.relay.joined[port], r.relay.down[port], r.heard[port] = false, nil, nil
}

// Heard implements control.Party.
func (r *RollCall) Heard(now time.Duration, port control.Port, message []byte) {
	if r.followPost(now); len(message) == 0 {
		return
	}
	switch kind, body := message[0], message[1:]; kind {
	case kindCall:
		signed, earlier := bytes.Clone(message), r.heard[port]
		r.heard[port] = append(earlier[max(len(earlier)+1-keptCalls, 0):], signed)
		r.considerCall(now, port, signed)
	case kindReceipts:
		for receipt := range readReceipts(bytes.Clone(body)) {
			if !r.leads() {
				r.relay.enqueue(now, port, receipt)
			} else if proof, sound := r.caller.take(receipt); sound {
				r.relay.confirm(now, port, proof)
			}
		}
	case kindProofs:
		for ; len(body) >= proofSize; body = body[proofSize:] {
			r.answerer.confirmed(now, proof(body))
			r.relay.retrace(now, proof(body))
		}
	}
}

func (r *RollCall) leads() bool { return r.caller != nil && r.config.Stream.Leads() }

func (r *RollCall) considerCall(now time.Duration, from control.Port, signed []byte) {
	c, sound := readCall(signed)
	if sound && c.Epoch == r.epoch && c.Serial > r.answerer.call.Serial && r.caller == nil && r.config.signedByPost(signed) {
		r.answerer.follow(now, c)
		r.spread(from, signed)
	}
}

func (r *RollCall) spread(from control.Port, signed []byte) {
	r.signed = signed
	for port, joined := range r.relay.joined {
		if joined && control.Port(port) != from {
			r.config.Outbox.Tell(control.Port(port), callKey, signed, control.Onward)
		}
	}
}

// Deadline implements control.Party.
func (r *RollCall) Deadline() time.Duration {
	if r.isOutdated() {
		return 0
	}
	due := min(r.answerer.due, r.relay.due, r.book.deadline())
	if r.leads() {
		return min(due, r.caller.deadline())
	}
	return due
}

// Wake implements control.Party.
func (r *RollCall) Wake(now time.Duration) {
	if r.followPost(now); r.leads() {
		if signed := r.caller.wake(now); signed != nil {
			r.spread(ownPort, signed)
		}
	}
	if now >= r.answerer.due {
		r.answerer.answer(now, &r.relay)
	}
	if now >= r.relay.due {
		r.relay.send(now)
	}
	if r.book.wake(now) {
		r.answerer.stir(now)
	}
}
