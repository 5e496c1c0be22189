// Package uplink carries tablets' reports to the post, which publishes them like any update. See docs/design/reports.md.
//
//	try      a report is stamped and signed once, and never changes
//	pool     its author and the neighbours keep it, in a journal, until the stream has it
//	carrier  its pieces go down to the post
//	heard    or it spreads among the crews, if it cannot
//	gate     the post offers it to the ledger, once and in its turn
package uplink

import (
	"cmp"
	"io"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/gate"
	"tidecast/internal/protocol/uplink/heard"
	"tidecast/internal/protocol/uplink/pool"
	"tidecast/internal/protocol/uplink/try"
)

// Config is what an uplink needs from its node.
type Config struct {
	// Ledger has the identity, the disk and the wall clock.
	Ledger ledger.Config
	Stream *ledger.Ledger
	Random io.Reader
	// UrgentDisk, if set, saves the node's own urgent reports, and WardDisk its neighbours'.
	UrgentDisk, WardDisk ledger.Disk
	// Slope is as in carrier.Config, and HearsPost reports that the node does.
	Slope     func(control.Port) (hops int, rate float64)
	HearsPost func() bool
	// Detoured is as in carrier.Config.
	Detoured func(now time.Duration, note []byte)
	// Each of the three parties has its own messages.
	Outbox, CarrierOutbox, BoardOutbox control.BulkOutbox
}

// Uplink is one node's part. It is a control.Party, and so are its Carrier and Board.
type Uplink struct {
	*pool.Pool
	Carrier *carrier.Carrier
	Board   *heard.Board
	gate    *gate.Gate
	// withheld has the calls that a thief has accepted. Each is signed, so it can be sent again though its author and keepers are gone.
	withheld *ledger.WithheldReports
}

// New reads the reports that wait on the disk.
func New(now time.Duration, config Config) *Uplink {
	node, stream, u := config.Ledger, config.Stream, &Uplink{withheld: config.Stream.WatchWithheld()}
	notary := try.NewNotary(node.Identity, node.Verify)
	if node.WallClock == nil {
		node.WallClock = func() time.Time { return time.Time{} }
	}
	u.gate = gate.New(gate.Config{
		Notary: notary, Stream: stream, Hear: func(now time.Duration, stamp packet.Stamp) { u.Hear(now, stamp) },
	})
	u.Carrier = carrier.New(carrier.Config{
		Identity: node.Identity, Verify: node.Verify, Notary: notary, Stream: stream, Outbox: config.CarrierOutbox, Slope: config.Slope,
		Arrived: u.gate.Arrived, Asked: u.gate.Asked, Detoured: config.Detoured,
		Answered: func(now time.Duration, about carrier.Hash, answer []byte) { u.Answered(now, about, answer) },
	})
	u.Board = heard.New(heard.Config{
		Notary: notary, Stream: stream, Outbox: config.BoardOutbox, Arrived: u.gate.Take,
		HasPost: func() bool { return config.HearsPost() && u.Carrier.HasWay() },
		Bring:   func(now time.Duration, t *try.Try) func() { return u.Bring(now, t) },
	})
	u.Pool = pool.New(now, pool.Config{
		Identity: node.Identity, Notary: notary, FS: node.FS, Quota: node.Quota, Random: config.Random, WallClock: node.WallClock,
		Disk: node.Disk, UrgentDisk: cmp.Or(config.UrgentDisk, node.Disk), WardDisk: cmp.Or(config.WardDisk, node.Disk),
		Stream: stream, Outbox: config.Outbox, Carrier: u.Carrier, Spreader: u.Board,
	})
	return u
}

// Every try fits a parcel.
var _ [carrier.MostBytes - try.MaxSize - 16]struct{}

// Deadline implements control.Party.
func (u *Uplink) Deadline() time.Duration {
	if u.withheld.Due() {
		return 0
	}
	return min(u.Pool.Deadline(), u.gate.Deadline())
}

// Wake implements control.Party.
func (u *Uplink) Wake(now time.Duration) {
	if u.gate.Deadline() <= now {
		u.gate.Wake(now)
	}
	for proof, body := range u.withheld.Next {
		if t, err := u.Notary.OpenProof(proof, body); err == nil {
			u.Keep(now, t)
		}
	}
	u.Pool.Wake(now)
}
