// Package rescue gets the updates of a stranded branch back into the stream, and never lets their last copy go.
//
//	salvage.go  a node that enters another history moves its tail out of the log
//	shelf.go    and keeps it as a branch
//	claims/     its claim reaches the post
//	fetch.go    the post has the packets fetched, and verifies them
//	rescuer.go  queues the updates that its log lacks, and says when they are accepted
//	sweep.go    the holder reads them in its own history, and only then drops the branch
package rescue

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// Config is what a shelf needs from its node.
type Config struct {
	Replica Replica
	// Log holds verified packets of the Replica's Term.
	Log    *store.Log
	Terms  *lineage.Tree
	FS     vfs.FS
	Disk   store.Runner
	Outbox control.Outbox
}

// Replica is the node's own copy of the stream.
type Replica interface {
	// Term is the node's history, or nil. Marked is how many of its packets are accepted.
	Term() *lineage.Term
	Marked() uint64
	// Verified returns as much of a block of a term's history as a signature vouches for.
	Verified(term packet.Term, start uint64, block [][]byte) [][]byte
	SignedByPost(term packet.Term, raw []byte) bool
	// OpenLog opens another log like the node's own.
	OpenLog(now time.Duration, folder vfs.FS) (*store.Log, error)
	// Restored says that the shelf has put packets in the node's log.
	Restored(now time.Duration)
	// Rescuer is the post's, or nil at any other node.
	Rescuer() *Rescuer
}

// shared is how many of the first packets of a branch's history are the node's too.
func (s *Shelf) shared(branch packet.Term, packets uint64) uint64 {
	return s.terms.Reach(s.replica.Term(), branch, packets)
}

// parsed returns packet n of the node's log.
func (s *Shelf) parsed(n uint64) (packet.Packet, bool) {
	p, err := packet.Parse(s.log.Read(n, nil))
	return p, err == nil
}

// rescuable reports whether a stretch is outside the node's history, and can be verified.
func (s *Shelf) rescuable(run stretch.Stretch) bool {
	return s.replica.Term() != nil && s.terms.Find(run.Branch) != nil && !s.terms.Withheld(run.Branch) && s.shared(run.Branch, run.To) < run.To
}

// Stranded counts the branches that the post is publishing again, or that another node is keeping for it.
func (s *Shelf) Stranded() int {
	open := slices.DeleteFunc(claimant{s}.Stranded(), s.Claims.IsSettled)
	if rs := s.replica.Rescuer(); rs != nil {
		open = rs.unfinished()
	}
	return len(slices.CompactFunc(open, func(a, b stretch.Stretch) bool { return a.Branch == b.Branch }))
}

// claimant is the shelf as its claims see it.
type claimant struct{ s *Shelf }

func (h claimant) Stranded() []stretch.Stretch {
	return slices.DeleteFunc(h.s.Standing(), func(run stretch.Stretch) bool { return !h.s.rescuable(run) })
}

func (h claimant) SignedByPost(term packet.Term, raw []byte) bool {
	return h.s.replica.SignedByPost(term, raw)
}

func (h claimant) Shares(term packet.Term, packets uint64) bool {
	return h.s.shared(term, packets) == packets
}
