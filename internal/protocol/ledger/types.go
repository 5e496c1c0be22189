package ledger

import (
	"io"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/offers"
	"tidecast/internal/protocol/store"
	"tidecast/internal/protocol/wire"
)

// Disk runs the ledger's slow work. A crash may come before, during or after any job. A running node's is a store.Clock too.
type Disk = store.Runner

// Config is what a ledger needs from its node.
type Config struct {
	Identity *site.Identity
	FS       vfs.FS
	Disk     Disk
	// FactsDisk, unless nil, is the same queue of jobs with room set aside, so that a revocation outlasts a full disk.
	FactsDisk Disk
	Random    io.Reader
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	// Capacity is packet.Capacity, also if 0, or less where a simulation carries short stand-in updates.
	Capacity int
	// SegmentPackets, unless 0, is the size of a new log's files, so that a short simulation fills many.
	SegmentPackets uint64
	// Quota is how many bytes of history a tablet keeps, or 0 for all. A node with the post's key keeps all.
	Quota int64
	// InMemory says that FS lasts only until the next boot. The node relays and delivers, and is never counted as a copy.
	InMemory bool
	// Levels is level.Spoken unless it is set.
	Levels level.Range
	// Added is empty, but where the laboratory plays a later release. It goes into all that the node signs or says of itself.
	Added wire.Added
	// NoCompression makes a post store updates as they are.
	NoCompression bool
	// NoTakeover keeps a spare from taking over by itself, and a post from taking the role back.
	NoTakeover bool
	// WallClock is the time of day, which only stamps updates. If it is nil they have no time.
	WallClock func() time.Time
	// ShowName, if set, turns an enrolled name into what a reason says.
	ShowName func(string) string
}

// What the ledger's users name of its parts.
type (
	PublisherID = packet.Publisher
	TermID      = packet.Term
	Name        = packet.Name
	Cursor      = lineage.Cursor
	Offer       = offers.Offer
	Outcome     = offers.Outcome
	Verdict     = offers.Verdict
	Bulk        = offers.Bulk
)

const Unknown, Accepted, Refused = offers.Unknown, offers.Accepted, offers.Refused

// Update is one delivery. Its Body is the reader's to keep.
type Update struct {
	Cursor Cursor
	// Name is zero where the node has not read all of the update.
	Name      Name
	Body      []byte
	Label     packet.Label
	Recovered bool // published again from a stranded branch
	// Origin is the cursor under which a recovered update was first accepted. It is zero for any other,
	// and for one in a packet of version 1.
	Origin Cursor
	// See packet.Record.
	Superseded, Unjudged, Again bool
	Urgent                      bool
	Bulk                        bool // it is a part of a file
	// Time is the post's wall clock when it first sent the update. It is zero where an earlier release logged it.
	Time time.Time
}
