package rescue

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// A branch that is too long to come back within rescueTime, and comes faster than it is published, is read twice.
// The first reading leaves out its files, so that no order waits behind a map.
// The second brings those, with fileShare of the pace and whatever the stream leaves.
const fileShare = 0.1

// files is the packets of the parts and manifests that were left out: until their turn, and since then.
type files struct {
	left, due stretch.Set
	// subjects are those of the manifests in left.
	subjects []string
}

// leavesOut reports whether a stranded update, which ends in the present block and begins no earlier than that packet, is to wait for the second reading.
func (rs *Rescuer) leavesOut(r packet.Record, from uint64) bool {
	f := &rs.files
	// A removal is judged after its file's manifest, which may show that the log's copy is only a retry.
	label, _, _ := r.CutLabel()
	if !r.IsOfAFile() && (!label.Removes || !slices.Contains(f.subjects, label.Subject)) {
		return false
	}
	inTurn := f.due.Covers(rs.block) && !slices.ContainsFunc(f.left, stretch.Stretch{Branch: rs.block.Branch, To: rs.block.To}.Overlaps)
	if inTurn && !r.Bulk { // a manifest follows its parts
		inTurn = !slices.ContainsFunc(rs.unread().Within(f.due), stretch.Stretch{Branch: rs.block.Branch, To: rs.block.To}.Overlaps)
	}
	if (inTurn || len(f.left) == 0 && (rs.isShort() || rs.awaitsLinks())) && rs.sparesDisk(inTurn) {
		return false
	}
	if label.Subject != "" {
		f.subjects = append(f.subjects, label.Subject)
	}
	f.left = f.left.With(stretch.Stretch{Branch: rs.block.Branch, From: packet.BlockStart(from), To: rs.block.To})
	return true
}

func (rs *Rescuer) isShort() bool { return rs.unread().Count() <= rs.publishedIn(rescueTime) }

// awaitsLinks reports that the post publishes a branch as fast as that comes. To leave a file out would then bring nothing sooner.
func (rs *Rescuer) awaitsLinks() bool {
	return rs.unread().Within(rs.held()).Count() <= min(rs.publishedIn(patience), fetchAhead/2)
}

func (rs *Rescuer) publishedIn(span time.Duration) (packets uint64) {
	return uint64(leastShare * rs.post.Load().Pace * span.Seconds())
}

// sparesDisk reports that the stream has its room. A put leaves it more of a small disk, but a file that is accepted should come back if it can.
// Once a first reading has measured the files that wait, they need leave only half as much, beyond their first fewPackets.
func (rs *Rescuer) sparesDisk(measured bool) bool {
	const streamRoom, fewPackets = 256 << 20, 1024
	log := rs.shelf.node.Log
	usable, size := log.Space()
	room := min(size/10, streamRoom)
	if waiting := rs.files.left.Count() + rs.files.due.Minus(rs.done).Count(); measured {
		room = min(room, room/2+log.Bytes(max(waiting, fewPackets)-fewPackets))
	}
	return size == 0 || usable-log.Allocated() >= room
}

// FilesAwaitRoom reports that a branch's files would come back if the disk had more room.
func (rs *Rescuer) FilesAwaitRoom() bool { return len(rs.files.left) > 0 && !rs.sparesDisk(true) }

func (rs *Rescuer) unread() stretch.Set { return rs.claimed().Minus(rs.done).Minus(rs.postponed) }

// turnToFiles starts the second reading, once the first has read all that is in reach.
func (rs *Rescuer) turnToFiles(now time.Duration) {
	f := &rs.files
	if len(f.left) == 0 || rs.hasReady() || rs.post.Load().Recovered > 0 || !rs.sparesDisk(true) {
		return
	}
	if rs.isComing(now, rs.unread()) {
		return
	}
	rs.done, *f = rs.done.Minus(f.left), files{due: stretch.Join(slices.Concat(f.due, f.left))}
	rs.movedAt = now
	rs.forgetFilesAfterGaps()
}

// forgetFilesAfterGaps lets go of the fetched blocks of files that follow parts which must be fetched again.
// If their holder left, those blocks would be read without the parts.
func (rs *Rescuer) forgetFilesAfterGaps() {
	due := rs.files.due.Minus(rs.done).Minus(rs.postponed)
	for _, gap := range due.Minus(rs.held()) {
		if rs.shelf.shared(gap.Branch, gap.To) >= gap.To {
			continue
		}
		for _, run := range rs.fetched.Within(due).Within(stretch.Set{{Branch: gap.Branch, From: gap.To, To: stretch.Limit}}) {
			for start := packet.BlockStart(run.From); start < run.To; start += packet.BlockSize {
				delete(rs.blocks, place{run.Branch, start})
				rs.fetched = rs.fetched.Minus(stretch.Set{restOfBlock(run.Branch, start)})
			}
		}
	}
}
