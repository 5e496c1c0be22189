// Package uplink carries tablets' reports to the post, which publishes them like any update.
//
//	custody.go  the sender keeps a report, on its disk (spool.go), until it sees it in the stream
//	replace.go  a new one takes the place of those on its subject that have not left
//	fates.go    the sender remembers how each ended, also after a restart (load.go)
//	wards.go    its neighbours do the same for an urgent one, and out of reach for a routine one (copies.go)
//	relay.go    back-pressure moves its signed pieces (piece.go) uphill
//	gate.go     the post puts them together, and offers each sender's reports in order (order.go, unsaved.go, trace.go)
//	rank.go     orders a sender's reports on a subject, also after a lost disk (horizon.go, generation.go, remind.go, restate.go)
//	answer.go   a sender that has waited long asks, and the post's answer retraces the question's way
//
// A node that meets no report sends nothing, writes nothing and draws no random number. See docs/design/reports.md.
package uplink

import (
	"crypto/ed25519"
	"io"
	"iter"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// Config is what an uplink needs from its node.
type Config struct {
	Identity *site.Identity
	FS       vfs.FS
	Disk     ledger.Disk
	Random   io.Reader
	// UrgentDisk, if set, saves the node's own urgent reports, and WardDisk its neighbours'.
	UrgentDisk, WardDisk ledger.Disk
	// Quota is as in ledger.Config.
	Quota int64
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	// Allowed says that this node publishes reports while it is the post.
	Allowed bool
	Stream  Stream
	// Offers is how many updates wait for admission at the post, and since when.
	Offers func() (count int, since time.Duration)
	// Uphill is a link's frames a second if it leads nearer to the post, and otherwise 0.
	Uphill func(control.Port) float64
	Outbox control.BulkOutbox
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Missing(from uint64) uint64
	LastMark() packet.Origin
	MarkedPackets() uint64
	ReadablePackets() uint64
	Ends(n uint64) iter.Seq2[ledger.Cursor, packet.Piece]
	Offer(now time.Duration, offer ledger.Offer)
	Locate(now time.Duration, publisher ledger.PublisherID) (ledger.Cursor, bool)
	Published(now time.Duration, publisher ledger.PublisherID, counter uint64) (body []byte, seq uint64, _ error)
	UpdateAt(seq uint64) (u ledger.Update, known bool)
	Packet(n uint64, into []byte) []byte
	ReadTable(w *ledger.Watch, touch ledger.Touch, turnIsOver func() bool) ledger.TableNews
	ValueSizes(prefix string) (sizes map[string]int, known bool)
	HasLeft(at ledger.Cursor) bool
	Continues(epoch, updates uint64) bool
	Withholds(at ledger.Cursor) bool
	HasRead(from uint64) bool
	Shuns(member *site.Member) bool
	PostKeys() (ed25519.PublicKey, ed25519.PrivateKey)
}

// The kinds of message.
const (
	kindPiece   = iota + 1 // a serial on that link, and a piece to pass on
	kindRelease            // how many pieces wait at the node, and the serials of some that it has passed on
	kindWard               // a piece of the neighbour's own report, to keep
	kindAnswer
	kindGeneration // the highest of any rank that the node has heard of
	kindReminder   // the first piece of one of the neighbour's own reports
	kindKeeping    // what has become of a ward
)

// Uplink is one node's part in carrying reports. It is a control.Party.
type Uplink struct {
	config  Config
	notary  notary
	custody custody
	wards   wards
	relay   relay
	gate    gate
	trails  trails
}

// New reads the reports that wait on the disk.
func New(now time.Duration, config Config) *Uplink {
	if config.Verify == nil {
		config.Verify = ed25519.Verify
	}
	u := &Uplink{config: config}
	u.notary = notary{Config: &u.config}
	u.relay = relay{Config: &u.config, due: control.Never, releaseAt: control.Never}
	u.gate = gate{Config: &u.config, due: control.Never}
	u.custody = custody{Config: &u.config, notary: &u.notary, horizon: newHorizon(now), due: control.Never}
	u.wards = wards{Config: &u.config, custody: &u.custody, shareAt: control.Never, saveAt: control.Never}
	u.custody.generations = generations{tellAt: control.Never, saveAt: control.Never, savedAt: now - generationSaveGap}
	u.custody.fates = fates{byID: map[ID]ending{}, onEnd: func(Entry) {}}
	u.custody.load(now, false)
	return u
}

// Joined implements control.Party.
func (u *Uplink) Joined(now time.Duration, port control.Port, peer site.Member) {
	u.relay.joined(now, port)
	u.wards.joined(now, port, peer.ID)
	u.tellUntold(now)
	u.tellGeneration(port)
	u.remindOfAll(port)
}

// Left implements control.Party.
func (u *Uplink) Left(now time.Duration, port control.Port) {
	u.relay.left(now, port)
	u.wards.neighbours[port] = nil
}

// Heard implements control.Party.
func (u *Uplink) Heard(now time.Duration, port control.Port, message []byte) {
	if len(message) == 0 || u.relay.links[port] == nil {
		return
	}
	switch kind, body := message[0], message[1:]; kind {
	case kindPiece:
		u.heardPiece(now, port, body)
	case kindRelease:
		u.relay.released(now, port, body)
	case kindWard:
		if p := u.openPiece(port, body); p != nil {
			u.wards.heard(now, port, p)
		}
	case kindKeeping:
		var word keeping
		decode(body, &word)
		u.wards.heardKeeping(now, port, word)
	case kindGeneration:
		var generation uint32
		decode(body, &generation)
		u.spreadGeneration(now, generation)
	case kindReminder:
		if p := u.notary.open(body); p != nil {
			u.custody.reminded(now, p)
		}
	case kindAnswer:
		if a, sound := u.notary.openAnswer(body); sound {
			u.passAnswer(now, a, message)
		}
	}
}

func (u *Uplink) heardPiece(now time.Duration, port control.Port, body []byte) {
	from, raw, isNew := u.relay.admit(port, body)
	if !isNew {
		return
	}
	p := u.openPiece(port, raw)
	if p == nil {
		u.relay.release(now, from)
		return
	}
	if p.wantsAnswer() {
		u.trails.note(p.name(), port)
	}
	u.relay.enqueue(now, parcel{piece: p, from: from})
}

func (u *Uplink) passAnswer(now time.Duration, a answer, message []byte) {
	u.custody.answered(now, a)
	for port := range u.trails.take(a.Name) {
		u.relay.tell(port, message, control.Soon)
	}
}

// Deadline implements control.Party.
func (u *Uplink) Deadline() time.Duration {
	if u.custody.hasNews() || u.custody.mayRecall() || u.custody.subjectsHaveNews() || u.custody.hasHeardMore() ||
		u.custody.canPassHorizon() || u.gate.marks.lacksNews(u.config.Stream) {
		return 0
	}
	return min(u.custody.due, u.custody.stateDue(), u.custody.horizon.followAt, u.custody.generations.due(), u.wards.due(), u.relay.due, u.relay.releaseAt, u.gate.due)
}

// Wake implements control.Party.
func (u *Uplink) Wake(now time.Duration) {
	leads := u.config.Stream.Leads()
	u.gate.marks.note(now, u.config.Stream)
	u.custody.recallStranded(now)
	u.custody.watchStream(now)
	u.custody.watchSubjects(now)
	u.custody.passHorizon(now)
	if u.custody.horizon.follows {
		u.custody.followClock(now, u.hasWay())
	}
	sends := u.custody.due <= now
	if sends {
		u.custody.send(now, &u.relay, u.hasWay())
	}
	if u.wards.wake(now); sends && (!u.hasWay() || u.custody.isUnanswered()) {
		u.wards.copyRoutine(now)
	}
	if leads {
		u.relay.drain(now, func(p *piece) { u.takeAtPost(now, p) })
	} else if u.relay.due <= now {
		u.relay.forward(now)
	}
	u.relay.sendReleases(now)
	u.gate.review(now)
	u.tendGenerations(now)
}

func (u *Uplink) hasWay() bool { return u.config.Stream.Leads() || u.relay.hasWay() }

func (u *Uplink) takeAtPost(now time.Duration, p *piece) {
	if a := u.gate.take(now, p); p.wantsAnswer() && a.Standing != 0 {
		u.passAnswer(now, a, u.notary.sealAnswer(a))
	}
}
