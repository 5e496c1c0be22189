package notices

import (
	"iter"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

// A reader that kept only a number cannot say which history it read. So it is sent back wherever a stranded branch
// had that number too. A node knows of such a branch because it delivered it, from the account of
// debts, or from the updates that come again.

// MostBranches keeps the state small. Past it, the oldest two are taken for one.
const MostBranches = 8

// reused is the update numbers above Shared and up to Through, which this node has delivered from a branch.
// Shared is as of when it left that. The stream may since have forked further back, or gone back to the branch.
type reused struct {
	Branch          packet.Term
	Shared, Through uint64
	Merged          bool `json:",omitempty"` // it stands for other branches too
}

// Entered follows a change of term.
func (n *Notifier) Entered() {
	defer n.Settle()
	last := n.toldSoFar()
	n.noteReusedUpTo(last.Term, last.Seq)
	// A node that has lost its facts may enter an earlier term on its way back to that one.
	if told := n.memory.Told; n.terms.Find(told.Term) != nil {
		n.noteReusedUpTo(told.Term, told.Seq)
	}
}

func (n *Notifier) noteReusedUpTo(branch packet.Term, last uint64) {
	s, shared := n.memory, lineage.Share(n.terms.Find(branch), n.node.Term()).Updates
	if last <= shared || slices.ContainsFunc(s.Reused, func(r reused) bool { return r.Branch == branch && last <= r.Through }) {
		return
	}
	n.addReused(reused{Branch: branch, Shared: shared, Through: last})
	n.node.Save(nil)
}

func (n *Notifier) addReused(r reused) {
	s := n.memory
	if s.Reused = append(s.Reused, r); len(s.Reused) > MostBranches {
		a, b := s.Reused[0], s.Reused[1]
		s.Reused = slices.Replace(s.Reused, 0, 2, reused{a.Branch, min(n.sharedWith(a), n.sharedWith(b)), max(a.Through, b.Through), true})
	}
}

// sharedWith is the last update that the stream now shares with a branch.
func (n *Notifier) sharedWith(r reused) uint64 {
	branch := n.terms.Find(r.Branch)
	switch shared := lineage.Share(branch, n.node.Term()).Updates; {
	case branch == nil:
		return r.Shared
	case r.Merged:
		return min(r.Shared, shared)
	default:
		return shared
	}
}

// neverMarked reports that nobody can have delivered a number that a term gave out: its post made no mark for it, and no later term took it over.
func (n *Notifier) neverMarked(term packet.Term, number uint64) bool {
	last, told := n.keys.LastMarked(term)
	return (told && number > last || n.terms.Closed(term)) && number > n.terms.Inherited(term)
}

// branchesUsing yields the branches that the mesh knows to have used a number, each with the last update that it shares with the stream.
// Its holders say how far a branch went while it is owed, which a void one may be for good. Then the post's repayment does.
func (n *Notifier) branchesUsing(number uint64) iter.Seq2[packet.Term, uint64] {
	return func(yield func(packet.Term, uint64) bool) {
		used := func(id packet.Term, through uint64) bool {
			branch := n.terms.Find(id)
			if branch == nil || through < number {
				return true
			}
			shared := lineage.Share(branch, n.node.Term()).Updates
			return shared >= number || yield(id, shared)
		}
		for _, end := range n.account.Ends {
			if !used(end.Term, end.Updates) {
				return
			}
		}
		for id, through := range n.keys.RepaidThrough(number) {
			// A stream that has all of a branch, and ends where that did, has nothing else. So its reader has missed nothing yet.
			if (through > number || n.node.Delivered() != number) && !n.neverMarked(id, number) && !used(id, through) {
				return
			}
		}
	}
}

// JudgeNumber is JudgeCursor for a reader that began after a bare number, and has got as far as after. Word of a branch may come at any time.
func (n *Notifier) JudgeNumber(number uint64, after lineage.Cursor) (mayRead bool, notice error) {
	if number == 0 || n.node.Term() == nil {
		return true, nil
	}
	resume, void := number, n.keys.Void(after.Term)
	for _, r := range n.memory.Reused {
		if number <= r.Through {
			resume = min(resume, n.sharedWith(r))
		}
	}
	for _, t := range n.memory.CutShort {
		switch branch := n.terms.Find(t.Term); {
		case number > t.ceiling() || n.neverMarked(t.Term, number):
		case branch == nil && t.Term.After(n.node.Term().ID()): // the node may be on its way back to that term
		case branch == nil && !n.node.Informed():
			return false, nil
		default:
			resume = min(resume, lineage.Share(branch, n.node.Term()).Updates)
		}
	}
	for branch, shared := range n.branchesUsing(number) {
		resume, void = min(resume, shared), void || n.keys.Void(branch)
	}
	if resume = min(resume, n.beforeUnheardSide(number)); resume < number {
		return false, n.sendNumberBack(resume, void)
	}
	return true, nil
}

// beforeUnheardSide is the last number before a forced term whose other side may have used this one, or else the number itself.
// It spares a number that this node has given to a reader, or a program that keeps only numbers would be sent back at every reconnection.
func (n *Notifier) beforeUnheardSide(number uint64) (shared uint64) {
	own := n.node.Term()
	if n.covers(n.memory.Told, lineage.Cursor{Term: own.Term, Seq: number}) {
		return number
	}
	shared = number
	for term := range own.Line {
		if term.IsForced() && term.Before < shared && !n.knowsOtherSide(term) {
			shared = term.Before
		}
	}
	return shared
}

// knowsOtherSide reports that the node has some word of how far the history went that a forced term left.
func (n *Notifier) knowsOtherSide(forced *lineage.Term) bool {
	known := n.keys.OtherSideIsTold(forced)
	note := func(id packet.Term, through uint64) {
		branch := n.terms.Find(id)
		known = known || through > forced.Before && (branch == nil || lineage.Share(branch, forced).Updates <= forced.Before)
	}
	for _, r := range n.memory.Reused {
		note(r.Branch, r.Through)
	}
	for _, t := range n.memory.CutShort {
		note(t.Term, t.ceiling())
	}
	for _, end := range n.account.Ends {
		note(end.Term, end.Updates)
	}
	for id, through := range n.keys.RepaidThrough(forced.Before + 1) {
		note(id, through)
	}
	return known
}

// JudgeRecovered is the notice for such a reader, if it has come to a recovered update that first had its number.
// A post of an earlier release left no repayment, so nothing else shows that branch.
func (n *Notifier) JudgeRecovered(number uint64, origin lineage.Cursor) error {
	if origin.Seq != number || number == 0 || n.neverMarked(origin.Term, number) {
		return nil
	}
	return n.sendNumberBack(min(lineage.Share(n.terms.Find(origin.Term), n.node.Term()).Updates, number-1), false)
}
