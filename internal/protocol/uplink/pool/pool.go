// Package pool has the tries that a node answers for: its own, and those that its neighbours have given it. A try waits
// for as long as the node's history lacks its report. That the node has seen it there is only a note, which is void once
// the stream leaves that place.
//
//	outbox.go      a report gets its stamp (clock.go), once, and is signed
//	shelf.go       each author's tries wait in lanes, where a later one may outdate an earlier
//	disk.go        they are saved in the journal, and read back at a start (upgrade.go)
//	neighbours.go  each neighbour gets a copy, and hands an author back its own, or a tally of the rest (tally.go)
//	send.go        the author sends them to the post, and keepers do if it does not
//	lookout.go     the stream shows that they have arrived, or that an older value has won
//	fates.go       the node remembers how each ended, and sends it again if the stream leaves its branch
package pool

import (
	"encoding/binary"
	"io"
	"iter"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/journal"
	"tidecast/internal/protocol/uplink/try"
)

// Config is what a pool needs from its node.
type Config struct {
	Identity *site.Identity
	Notary   *try.Notary
	FS       vfs.FS
	// UrgentDisk saves the node's own urgent reports, WardDisk its neighbours', and Disk all else.
	Disk, UrgentDisk, WardDisk ledger.Disk
	// Quota is as in ledger.Config.
	Quota     int64
	Random    io.Reader
	WallClock func() time.Time
	Stream    Stream
	Outbox    control.BulkOutbox
	Carrier   Carrier
	Spreader  Spreader
}

// Stream is the node's ledger.
type Stream interface {
	Epoch() uint64
	LastMark() packet.Origin
	MarkedPackets() uint64
	ReadablePackets() uint64
	Ends(n uint64) iter.Seq2[ledger.Cursor, packet.Piece]
	UpdateAt(seq uint64) (u ledger.Update, known bool)
	HasLeft(at ledger.Cursor) bool
	Withholds(at ledger.Cursor) bool
	IsDismissed(at ledger.Cursor) bool
	SawFounding() bool
	Shuns(member *site.Member) bool
}

// Carrier takes parcels to the post. See carrier.Carrier.
type Carrier interface {
	Send(now time.Duration, p carrier.Parcel) carrier.Hash
	Cancel(hash carrier.Hash)
	HasLeft(hash carrier.Hash) bool
	HasRoom(p carrier.Parcel) bool
	HasWay() bool
}

// Spreader shows short tries to the crews in reach, until they are published.
type Spreader interface {
	Spread(now time.Duration, t *try.Try)
	Unsaved(t *try.Try)
	Settled(report packet.Publisher)
}

// Pool is a control.Party.
type Pool struct {
	Config
	journal *journal.Journal
	clock   clock
	// room is how many bytes of the disk its accepted tries may take. Its neighbours' get shares of as much again.
	room int

	own     *shelf
	shelves []*shelf // own, and then each other that has a try waiting
	byKey   map[journal.Key]*item
	byHash  map[try.Hash]*item // that wait, or could again
	outbox  outbox
	disk    disk
	sender  sender
	lookout lookout
	fates   fates

	neighbours [control.MaxPorts]*neighbour
	tallies    map[journal.Key][]byte // that it keeps for other members
	gaveUpAt   time.Duration          // when it last added to one, or started
	messages   uint64                 // so far
	// due is when the tries that wait next need a look.
	due time.Duration
}

// New reads what the disk holds. The carrier and the spreader hear of it at the first Wake.
func New(now time.Duration, config Config) *Pool {
	p := &Pool{Config: config, own: &shelf{author: config.Notary.Self}, byKey: map[journal.Key]*item{}, byHash: map[try.Hash]*item{}, room: mostAccepted, due: now, gaveUpAt: now}
	p.shelves, p.tallies = []*shelf{p.own}, map[journal.Key][]byte{}
	p.clock = clock{wall: config.WallClock, readAt: now, run: uint32(p.draw()) | 1, tellAt: control.Never}
	p.sender = sender{handed: map[carrier.Hash]*item{}, brought: map[carrier.Hash]*try.Try{}}
	p.lookout = lookout{awaited: map[packet.Publisher][]*item{}, values: map[string]*value{}}
	p.fates = fates{byID: map[try.ID]*item{}, onEnd: func(Entry) {}}
	size := int64(0)
	if disk, sized := config.FS.(vfs.Sized); sized {
		_, size = disk.Space()
	}
	for _, limit := range []int64{size, config.Quota} {
		if limit > 0 {
			p.room = int(min(int64(p.room), limit/roomShare))
		}
	}
	p.open(now)
	return p
}

func (p *Pool) draw() (number uint64) {
	_ = binary.Read(p.Random, binary.BigEndian, &number) // the node's source never fails
	return number
}

// Deadline implements control.Party.
func (p *Pool) Deadline() time.Duration {
	if p.hasNews() || p.fates.epoch != p.Stream.Epoch() {
		return 0
	}
	return min(p.due, p.journal.Deadline(), p.clock.tellAt)
}

// Wake implements control.Party.
func (p *Pool) Wake(now time.Duration) {
	if p.fates.epoch != p.Stream.Epoch() {
		p.recall(now)
	}
	p.watchStream(now)
	if now >= p.due {
		p.due = control.Never
		p.resend(now)
		p.tendDisk(now)
		p.send(now)
		p.give(now)
	}
	if now >= p.clock.tellAt {
		p.tellClock(now)
	}
	p.journal.Wake(now)
}

// hasCome reports whether a time has, and otherwise has the pool woken then.
func (p *Pool) hasCome(now, at time.Duration) bool {
	if at > now {
		p.due = min(p.due, at)
	}
	return at <= now
}
