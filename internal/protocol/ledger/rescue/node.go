// Package rescue gets the updates of a stranded branch back into the stream, and never lets their last copy go.
//
//	salvage.go  a node that enters another history moves its tail out of the log
//	unread.go   sets aside whatever file of it fails to read
//	shelf.go    and keeps it as a branch
//	claims/     its claim reaches the post
//	news.go     which notes when
//	fetch.go    the post has the packets fetched, and verifies them
//	rescuer.go  queues the updates that its log lacks, and says when they are accepted
//	urgent.go   but first the urgent ones of a long branch
//	sweep.go    the holder reads them in its own history
//	borrow.go   or fetches them, if it has no room for them
//	proven.go   and only then retires the branch, in case that history is undone
//	custody.go  a node with no room for a dismissed branch hands it to the post
package rescue

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// Node is what a shelf needs from the node that it is in.
type Node struct {
	// Log holds verified packets of the node's history, and Marked is how many of that are accepted.
	Log    *store.Log
	Marked func() uint64
	Terms  *lineage.Tree
	Books  packet.Books
	FS     vfs.FS
	Disk   store.Runner
	Outbox control.Outbox
	// Verified returns as much of a block of a term's history, from the start of a batch, as signatures vouch for.
	Verified func(term packet.Term, start uint64, block [][]byte) [][]byte
	// Proven takes out of some other packets of such a block those that no digests prove.
	Proven       func(term packet.Term, start uint64, loose *fetch.Block)
	SignedByPost func(term packet.Term, raw []byte) bool
	// OpenLog opens another log like the node's own. OpenFailingLog leaves the reading of it to the disk's jobs.
	OpenLog, OpenFailingLog func(now time.Duration, folder vfs.FS) (*store.Log, error)
	// Restored says that the shelf has put packets in the node's log.
	Restored func(now time.Duration)
	// Crowded reports that the disk or the quota has no room for the log to grow.
	Crowded func() bool
	// Allowance is the most that the shelf's Spare may be, given what it is now.
	Allowance func(spare int64) int64
	// KeptBy is what a member has lately told the roll of its Shelf.Promise. It calls the roll if nobody has.
	KeptBy func(now time.Duration, id site.ID) stretch.Set
	Me     site.ID
	// Dismissed reports that the operator has ruled a withheld term's updates out.
	Dismissed func(packet.Term) bool
	// CameBackEarlier reports that the posts of earlier terms have published some packets again.
	CameBackEarlier func(stretch.Stretch) bool
	// HandOverBy has Leaving asked by then. Affords reports that a post whose shelf has so much Spare may take in more.
	HandOverBy func(at time.Duration)
	Affords    func(spare int64) bool
	Fetcher    Fetcher
	// News is saved before the post marks any further packet.
	News *[]News
	// Rescuer is the post's, or nil at any other node.
	Rescuer func() *Rescuer
}

// shared is how many of the first packets of a branch's history are the node's too.
func (s *Shelf) shared(branch packet.Term, packets uint64) uint64 {
	return s.node.Terms.Reach(s.term, branch, packets)
}

// rescuable keeps the stretches that are outside the node's history, and can be verified. It reuses all.
func (s *Shelf) rescuable(all stretch.Set) stretch.Set {
	for i, run := range all {
		all[i] = s.admitted(run)
	}
	return slices.DeleteFunc(all, func(run stretch.Stretch) bool {
		return s.term == nil || s.node.Terms.Find(run.Branch) == nil || !run.Valid() || s.shared(run.Branch, run.To) == run.To
	})
}

// Stranded lists what the shelf holds for a post to publish again.
func (s *Shelf) Stranded() stretch.Set { return s.rescuable(s.Standing()) }

// Unsettled counts the branches that the post is publishing again, or that another node is keeping for it.
// Holders keep the pieces of unfinished updates, and each term looks at those afresh. That is no branch to wait for.
func (s *Shelf) Unsettled() int {
	return branches(slices.DeleteFunc(s.unsettled(), s.node.CameBackEarlier))
}

func (s *Shelf) unsettled() stretch.Set {
	if rs := s.node.Rescuer(); rs != nil {
		return rs.open()
	}
	own := s.Claims.Own()
	for i, run := range own {
		own[i].To = s.signedEnd(run)
	}
	return s.rescuable(own.Minus(s.Claims.Settled).Minus(s.findings.found))
}

// signedEnd leaves out the end of a run that no signature follows, as after a torn write. No post can publish
// that from here. It is kept and claimed all the same, since another holder may have the signature.
func (s *Shelf) signedEnd(run stretch.Stretch) uint64 {
	for run.To > run.From && run.To%packet.BlockSize != 0 && !packet.IsSigned(s.Packet(run.Branch, run.To-1)) {
		run.To--
	}
	return run.To
}

func branches(set stretch.Set) int {
	return len(slices.CompactFunc(set, func(a, b stretch.Stretch) bool { return a.Branch == b.Branch }))
}
