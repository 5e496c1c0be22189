package rescue

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// A long branch is also walked from its end, by its skips, for its urgent updates and their ends. Those are published at once.
// The walk settles nothing: the reading in order meets them again, and finds them in the log. See journal/urgent-first-after-a-split.md.

const (
	// A branch is long if reading it would take over briefWait, or if it has longBranch packets. One of shortBranch never is.
	briefWait               = 5 * time.Second
	shortBranch, longBranch = 4 * packet.BlockSize, step
	// What a walk has found waits for the older ones, so as to keep its order, for gatherTime or until it is mostGathered bytes.
	gatherTime, mostGathered = 5 * time.Second, 4 << 20
	// blockPatience is how long the walk waits for the rest of a block, before it goes on from the last packet that verifies.
	blockPatience = 2 * time.Second
	// mostKept blocks wait for the reading in order, which then need not fetch them again.
	mostKept = 32
	// mostHops is how many packets it reads in a turn.
	mostHops = 64
)

type walk struct {
	// passed is the packets that it has read or ruled out.
	passed stretch.Set
	// wanted is the blocks that it waits for, and blocks those that have come for it.
	wanted stretch.Set
	blocks map[place]*walkedBlock
	// found has the newest first, and ready the oldest.
	found, ready []stranded
	foundAt      time.Duration
	foundBytes   int
}

type walkedBlock struct {
	*fetch.Block
	cameAt  time.Duration
	arrival uint64 // see arrivalOf
	kept    bool
}

// hasten takes a step of the walk, and reports whether there is more to do at once.
func (rs *Rescuer) hasten(now time.Duration) (busy bool) {
	w := &rs.walk
	if w.wanted = nil; !rs.queueUrgent(now) {
		return true
	}
	var todo stretch.Set
	if unread := rs.unread(); len(w.found) > 0 || unread.Count() > max(shortBranch, min(rs.publishedIn(briefWait), longBranch)) {
		todo = unread.Minus(w.passed)
	}
	hops := 0
	for _, run := range todo {
		for run.Valid() && hops < mostHops && w.foundBytes < mostGathered {
			from := rs.hop(now, run.Branch, run.To-1)
			if from == run.To {
				break
			}
			w.passed = w.passed.With(stretch.Stretch{Branch: run.Branch, From: from, To: run.To})
			run.To, hops = from, hops+1
		}
	}
	rs.handOnWalked(now, todo.Minus(w.passed))
	if len(w.found) > 0 && (len(todo.Minus(w.passed)) == 0 || now >= w.foundAt+gatherTime || w.foundBytes >= mostGathered) {
		slices.Reverse(w.found)
		w.ready, w.found, w.foundBytes = w.found, nil, 0
	}
	return !rs.queueUrgent(now) || len(w.found) > 0 || hops == mostHops
}

// handOnWalked gives the reading in order the blocks that it has come to, and lets go of those that neither needs.
func (rs *Rescuer) handOnWalked(now time.Duration, ahead stretch.Set) {
	w := &rs.walk
	if len(w.blocks) == 0 {
		return
	}
	for _, run := range rs.lacking().Blocks() {
		for start := run.From; start < run.To; start += packet.BlockSize {
			if block := w.blocks[place{run.Branch, start}]; block != nil && block.kept {
				block.kept = false
				rs.takeInOrder(now, run.Branch, start, new(*block.Block))
			}
		}
	}
	unread := rs.unread()
	maps.DeleteFunc(w.blocks, func(at place, block *walkedBlock) bool {
		rest := restOfBlock(at.branch, at.start)
		return !slices.ContainsFunc(ahead, rest.Overlaps) && (!block.kept || !slices.ContainsFunc(unread, rest.Overlaps))
	})
}

// hop takes what is urgent out of packet n, and returns the first packet that needs no further look. That is n+1 if it must wait for a block.
func (rs *Rescuer) hop(now time.Duration, branch packet.Term, n uint64) (from uint64) {
	terms := rs.shelf.node.Terms
	maker := terms.Find(branch).AtPacket(n)
	if rs.shelf.shared(branch, n+1) > n {
		return 0
	} else if _, suspect := terms.Limit(maker.ID()); suspect { // a ruling goes by the reading in order
		return maker.First
	}
	source := rs.walkedSource(now, branch)
	p, err := packet.Parse(source(n))
	switch {
	case err != nil && rs.awaitsBlock(now, branch, n):
		return n + 1
	case err != nil:
		return n
	case !p.SkipsToEnds: // an order might come long before its end
		return 0
	}
	var found []stranded
	for seq, last := range p.Ends() {
		if !last.Urgent && !last.End || last.Bulk || !rs.post.MayRenumber(stretch.Stretch{Branch: branch, From: n, To: n + 1}) {
			continue
		}
		record, lacking, whole := rs.shelf.bodies.Update(source, n, p, last)
		if !whole && rs.awaitsBlock(now, branch, lacking) {
			return n + 1
		} else if whole && mayPass(record) {
			found = append(found, rs.strandedAt(record, branch, n, packet.Origin{Term: p.Term, Seq: seq}, rs.walkedArrival(branch, n)))
		}
	}
	w := &rs.walk
	if len(w.found) == 0 {
		w.foundAt = now
	}
	for _, update := range slices.Backward(found) {
		w.found, w.foundBytes = append(w.found, update), w.foundBytes+len(update.Body)
	}
	return max(n-min(n, p.Skip), maker.First) // a post speaks only for its own term
}

// mayPass reports that an update gets the same verdict ahead of its turn. Stamps order a subject's values only if all have one, as a crew's and ATAK's do.
func mayPass(record packet.Record) bool {
	label, _, _ := record.CutLabel()
	mayMixStamps := label.Subject != "" && !packet.IsCommand(label.Subject) && !strings.HasPrefix(label.Subject, "cot/")
	return !record.IsOfAFile() && (label.Sender != "" || !record.Superseded && (label.Stamp.IsZero() || !mayMixStamps))
}

// walkedSource gives only verified packets. It checks those of the post's own disk as it comes to them.
func (rs *Rescuer) walkedSource(now time.Duration, branch packet.Term) packet.Source {
	return func(n uint64) []byte {
		at := place{branch, packet.BlockStart(n)}
		if rs.walk.blocks[at] == nil && rs.source(branch)(n) != nil {
			rs.takeWalked(now, at, new(fetch.Block))
		}
		if block := rs.walk.blocks[at]; block != nil {
			return block.Block[n-at.start]
		}
		return nil
	}
}

// awaitsBlock has the block of a packet fetched, unless it has come without that.
func (rs *Rescuer) awaitsBlock(now time.Duration, branch packet.Term, n uint64) bool {
	start := packet.BlockStart(n)
	wanted := rs.claimed().Within(stretch.Set{restOfBlock(branch, start)})
	if block := rs.walk.blocks[place{branch, start}]; block != nil && now >= block.cameAt+blockPatience || wanted.Reach(branch, n) == n {
		return false
	}
	rs.walk.wanted = stretch.Join(append(rs.walk.wanted, wanted...))
	return true
}

func (rs *Rescuer) takeWalked(now time.Duration, at place, come *fetch.Block) fetch.Verdict {
	w, earlier := &rs.walk, rs.walk.blocks[at]
	good, verdict := rs.shelf.verifyWith(at.branch, at.start, come, func(n uint64) []byte {
		if earlier != nil && earlier.Block[n-at.start] != nil {
			return earlier.Block[n-at.start]
		}
		return rs.source(at.branch)(n)
	})
	if verdict != fetch.Forged && (earlier == nil || count(good) > count(earlier.Block)) {
		rs.hand.count++
		w.blocks[at] = &walkedBlock{good, now, rs.hand.count, len(w.blocks) < mostKept}
	}
	return verdict
}

func count(block *fetch.Block) (packets int) {
	for _, raw := range block {
		if raw != nil {
			packets++
		}
	}
	return packets
}

// walkedArrival is arrivalOf for the walk's blocks.
func (rs *Rescuer) walkedArrival(branch packet.Term, n uint64) (arrival uint64) {
	for at, block := range rs.walk.blocks {
		if at.branch == branch && at.start <= n {
			arrival = max(arrival, block.arrival)
		}
	}
	return arrival
}

// queueUrgent reports whether all that the walk has ready has gone to the waiting room. One that may lie in a hole is left to its turn.
func (rs *Rescuer) queueUrgent(now time.Duration) bool {
	for w := &rs.walk; len(w.ready) > 0; w.ready = w.ready[1:] {
		if load := rs.post.Load(); rs.rests(now, load) || load.Waiting >= float64(max(load.Room, 1)) || rs.recover(now, &w.ready[0], mostShare) == Busy {
			return false
		}
	}
	return true
}
