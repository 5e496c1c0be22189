// Package rollcall tells the post who has received an urgent update, and who has acknowledged it.
//
//	caller.go   the post signs a call that names some orders, and keeps a roll for each
//	recorder.go it saves the answers in signed sheets (sheet.go), on its own shelf (shelf.go) and its neighbours'
//	times.go    other sheets say when it heard of each acknowledgement
//	keeper.go   those hand them to each later post
//	book.go     each node keeps on its disk what it has received and acknowledged
//	word.go     two neighbours keep its own word of each acknowledgement
//	answer.go   it answers a call with a receipt, until the post confirms that
//	relay.go    receipts go uphill many to a frame, and confirmations retrace their ways
//	archive.go  an export keeps the sheets, and an inquiry reads them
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
	"tidecast/internal/protocol/wire"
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
	// BookDisk, if set, saves the node's own acknowledgements.
	BookDisk ledger.Disk
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	Stream Stream
	// Roster has the post's members, in order. Unlisted has the numbers of those that were enrolled later.
	Roster   func() []site.Member
	Unlisted func() []site.ID
	// Uphill is a link's frames a second if it leads nearer to the post, and otherwise 0.
	Uphill func(control.Port) float64
	Outbox control.Outbox
	// Detour hands a short message to HeardDetour at every other node, at great cost.
	Detour func(now time.Duration, message []byte)
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Quiet() (from, to uint64)
	Holds(from, to uint64) bool
	HasPassed(seq, from uint64) bool
	OrdersIn(n uint64) (orders []ledger.Order, quiet uint64, read, hasPassedOver bool)
	OrderAt(seq uint64) (ledger.Order, bool)
	FindOrder(search *ledger.OrderSearch, at ledger.Cursor) (order ledger.Update, ended bool)
	OtherNames(now time.Duration, seq uint64) []ledger.Name
	OnUrgent(note func(ledger.Update))
	Delivered() uint64
	TermID() ledger.TermID
	TimeOfDay() time.Time
	HonestKey(term ledger.TermID) ed25519.PublicKey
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
	config   Config
	book     book
	shelf    shelf
	keeper   keeper
	confider confider
	seeking  []*seeking // by when they are due
	relay    relay
	heard    [control.MaxPorts][][]byte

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
	r.confider = confider{Config: &r.config, book: &r.book, relay: &r.relay, due: control.Never}
	r.book = book{Config: &r.config, onAcknowledgement: r.confider.note}
	r.relay = relay{Config: &r.config, due: control.Never}
	_ = r.book.open() // it is tried until it has all been read
	r.shelf, r.keeper = shelf{Config: &r.config}, keeper{shelf: &r.shelf}
	_ = r.shelf.open() // and so is this
	config.Stream.OnUrgent(r.NoteRead)
	r.forgetCall()
	return r
}

// NoteRead takes an urgent update that a reader is given.
func (r *RollCall) NoteRead(u ledger.Update) {
	if b := &r.book; b.note(entryOf(u)) && u.Cursor.Seq > r.config.Stream.Delivered() {
		b.saveAt = min(b.saveAt, b.savedAt+soleGap)
	}
}

// Flush is for a node that is about to stop.
func (r *RollCall) Flush(now time.Duration) {
	if r.book.unsaved {
		r.book.save(now, r.book.noteSaved)
	}
}

func (r *RollCall) forgetCall() {
	r.signed, r.caller, r.answerer = nil, nil, answerer{Config: &r.config, book: &r.book, shelf: &r.shelf, due: control.Never, handover: handover{due: control.Never}}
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
		r.caller = newCaller(&r.config, &r.shelf, &r.relay)
	}
}

// Joined implements control.Party.
func (r *RollCall) Joined(now time.Duration, port control.Port, _ site.Member) {
	if r.relay.joined[port] = true; r.signed != nil {
		r.config.Outbox.Tell(port, callKey, r.signed, control.Idle)
	}
	r.confider.choose(now)
}

// Left implements control.Party. Receipts that were on the link are lost, and their tablets try again.
func (r *RollCall) Left(now time.Duration, port control.Port) {
	r.relay.joined[port], r.relay.down[port], r.heard[port] = false, nil, nil
	r.confider.choose(now)
	for _, s := range r.shelf.sheets {
		s.giver &^= 1 << port
	}
	r.answerer.stirHandover(now)
}

// Heard implements control.Party.
func (r *RollCall) Heard(now time.Duration, port control.Port, message []byte) {
	r.followPost(now)
	switch kind, body := wire.Open(message); kind {
	case kindCall:
		signed, earlier := bytes.Clone(message), r.heard[port]
		r.heard[port] = append(earlier[max(len(earlier)+1-keptCalls, 0):], signed)
		r.considerCall(now, port, signed)
	case kindReceipts:
		for receipt := range readReceipts(bytes.Clone(body)) {
			if !r.leads() {
				r.relay.enqueue(now, port, receipt)
			} else {
				r.takeReceipt(now, port, receipt)
			}
		}
	case kindSheet:
		if s, sound := r.config.openSheet(message); sound {
			r.keepSheet(now, port, s)
		}
	case kindSaved:
		if r.leads() && len(body) == proofSize {
			r.caller.recorder.heardSaved(now, port, tag(body))
		}
	case kindProofs:
		for ; len(body) >= proofSize; body = body[proofSize:] {
			r.answerer.confirmed(now, proof(body))
			r.relay.retrace(now, proof(body))
		}
	}
}

// HeardDetour takes one receipt or proof, for which the way uphill has long done nothing.
func (r *RollCall) HeardDetour(now time.Duration, message []byte) {
	r.followPost(now)
	switch kind, body := wire.Open(message); {
	case kind == kindProofs && len(body) == proofSize:
		r.answerer.confirmed(now, proof(body))
	case kind == kindReceipts && r.leads():
		for receipt := range readReceipts(body) {
			r.takeReceipt(now, ownPort, receipt)
			break
		}
	}
}

func (r *RollCall) takeReceipt(now time.Duration, port control.Port, one receipt) {
	p, sound := r.caller.take(one)
	if !sound {
		return
	}
	if word, sound := readSheet(one.sheet); sound && word.Kind == ownWord {
		if r.caller.takeWord(now, word) {
			r.caller.recorder.confirm(now, port, p)
		}
		return
	}
	if len(one.sheet) > 0 {
		s, sound := r.config.openSheet(one.sheet)
		if !sound {
			return
		}
		if held := r.shelf.find(s.sheetID); held == nil || s.outdates(&held.sheet) {
			r.keeper.keep(s, func(time.Duration) {}) // its keeper has it for the next post too
		}
	}
	for a := range readAnswers(one.answers) {
		if a.state == Acknowledged {
			r.caller.recorder.confirm(now, port, p)
			return
		}
	}
	r.relay.confirm(now, port, p)
}

func (r *RollCall) keepSheet(now time.Duration, port control.Port, s sheet) {
	if s.Kind == ownWord {
		r.shelf.enter(s).giver = 1 << port
		r.keeper.keep(s, func(time.Duration) {})
		return
	}
	if s.Term != r.config.Stream.TermID() {
		r.answerer.stirHandover(now)
	}
	r.keeper.keep(s, func(time.Duration) {
		if t := s.tag(); r.relay.joined[port] {
			r.relay.tell(port, append([]byte{kindSaved}, t[:]...))
		}
	})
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
	due := min(r.answerer.due, r.answerer.handover.due, r.confider.due, r.seekingDue(), r.relay.due, r.book.deadline(), r.shelf.deadline())
	if r.leads() {
		return min(due, r.caller.deadline())
	}
	return due
}

// Wake implements control.Party.
func (r *RollCall) Wake(now time.Duration) {
	if r.followPost(now); r.leads() {
		r.caller.recorder.recordOwn(now, &r.book)
		if signed := r.caller.wake(now); signed != nil {
			r.spread(ownPort, signed)
		}
	}
	if now >= r.answerer.due {
		r.answerer.answer(now, &r.relay)
	}
	if r.seekOn(now); now >= r.answerer.handover.due {
		r.answerer.handOver(now, &r.relay)
	}
	if now >= r.confider.due {
		r.confider.tell(now)
	}
	if now >= r.relay.due {
		r.relay.send(now)
	}
	if r.book.wake(now) {
		r.answerer.stir(now)
	}
	if r.shelf.wake(now) {
		r.answerer.stirHandover(now)
	}
}
