// Package lineage relates terms to each other. A term has one history: its parent's up to its first
// packet, and then its own. So the terms form a tree, and two histories agree up to a fork.
package lineage

import (
	"math"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// Term is a term whose ancestors are all known.
type Term struct {
	message.Opening
	parent *Term // nil at a root
	// Place counts the terms that the tree had before this one.
	Place int
}

// Tree is the terms heard of. The zero value is empty.
type Tree struct {
	terms   map[packet.Term]*Term
	orphans []message.Opening // waiting for their parents
	newest  *Term
	// Void, if set, tells which terms may be ancestors but never the Newest. Call Review when it changes.
	Void func(packet.Term) bool
	// Admitted, if set, answers for Limit.
	Admitted func(packet.Term) (limit Shared, suspect bool)
	// LeftOut, if set, answers for Gaps.
	LeftOut func(packet.Term) stretch.Set
	// Unmatched, if set, answers for Unproven, of one term's own packets within a block.
	Unmatched func(own stretch.Stretch, source packet.Source) (unmatched stretch.Set, swapped bool)
	// Revision rises whenever that may admit more.
	Revision uint64
}

// Add takes an opening that the post signed, in any order.
func (t *Tree) Add(opening message.Opening) {
	parent := t.terms[opening.Parent]
	if parent == nil && !opening.Parent.IsZero() {
		t.orphans = append(t.orphans, opening)
		return
	}
	if t.terms == nil {
		t.terms = map[packet.Term]*Term{}
	}
	term := t.terms[opening.Term]
	if term == nil {
		term = &Term{Place: len(t.terms)}
		t.terms[opening.Term] = term
	}
	term.Opening, term.parent = opening, parent
	t.consider(term)
	for {
		at := slices.IndexFunc(t.orphans, func(o message.Opening) bool { return o.Parent == opening.Term })
		if at < 0 {
			return
		}
		child := t.orphans[at]
		t.orphans = slices.Delete(t.orphans, at, at+1)
		t.Add(child)
	}
}

func (t *Tree) consider(term *Term) {
	if term.Term.After(t.newest.ID()) && !t.isVoid(term) {
		t.newest = term
	}
}

// Review finds the Newest afresh.
func (t *Tree) Review() {
	t.newest = nil
	for _, term := range t.terms {
		t.consider(term)
	}
}

// Find returns that term, or nil if it or an ancestor is unknown.
func (t *Tree) Find(id packet.Term) *Term { return t.terms[id] }

// Len counts the terms that Find knows.
func (t *Tree) Len() int { return len(t.terms) }

// Newest returns the newest term that Find knows and is not void, or nil.
func (t *Tree) Newest() *Term { return t.newest }

// NewestOf is Newest among the terms that pass a test.
func (t *Tree) NewestOf(passes func(*Term) bool) (newest *Term) {
	for _, term := range t.terms {
		if term.Term.After(newest.ID()) && passes(term) && !t.isVoid(term) {
			newest = term
		}
	}
	return newest
}

// Forced counts the terms that may have made a branch.
func (t *Tree) Forced() (count int) {
	for _, term := range t.terms {
		if term.MayHaveBranched() {
			count++
		}
	}
	return count
}

// HasLed reports that a member has held some term.
func (t *Tree) HasLed(id site.ID) bool {
	for _, term := range t.terms {
		if term.Holder == id {
			return true
		}
	}
	return false
}

// OnlyLoneAfter reports that every newer term is void or was opened alone.
func (t *Tree) OnlyLoneAfter(id packet.Term) bool {
	for _, term := range t.terms {
		if term.Term.After(id) && !term.Alone && !t.isVoid(term) {
			return false
		}
	}
	return true
}

func (t *Tree) isVoid(term *Term) bool { return t.Void != nil && t.Void(term.Term) }

// Inherited is the last update that any term has taken over from this one, or 0.
func (t *Tree) Inherited(id packet.Term) (last uint64) {
	for _, term := range t.terms {
		if term.parent.ID() == id {
			last = max(last, term.Before)
		}
	}
	return last
}

// Closed reports that a sure opening has followed this term, which has then marked nothing beyond what is Inherited.
func (t *Tree) Closed(id packet.Term) bool {
	for _, term := range t.terms {
		if term.Sure && term.parent.ID() == id {
			return true
		}
	}
	return false
}

// ID is the term's name, or zero for nil.
func (t *Term) ID() packet.Term {
	if t == nil {
		return packet.Term{}
	}
	return t.Term
}

// Leader is the term's holder, or the first post for nil.
func (t *Term) Leader() site.ID {
	if t == nil {
		return 0
	}
	return t.Holder
}

// Home is the member whose role it is: the last in t's history to have led as no stand-in.
func (t *Term) Home() site.ID {
	for t != nil && t.StandIn {
		t = t.parent
	}
	return t.Leader()
}

// SureSince reports that no term of t's history which is newer than that one was forced.
func (t *Term) SureSince(id packet.Term) bool {
	return !t.ID().After(id) || t.Sure && t.parent.SureSince(id)
}

// MayHaveBranched reports that the term is not sure, and is not the site's first.
func (t *Term) MayHaveBranched() bool { return !t.Sure && (t.Term.Count > 1 || !t.Parent.IsZero()) }

// IsForced reports that the term went on from another with no proof that that one had ended.
func (t *Term) IsForced() bool { return !t.Sure && !t.Alone && !t.Parent.IsZero() }

// AtPacket returns the term in which packet n of t's history was made.
func (t *Term) AtPacket(n uint64) *Term {
	for t != nil && t.First > n {
		t = t.parent
	}
	return t
}

// Line yields t and then its ancestors, or nothing for nil.
func (t *Term) Line(yield func(*Term) bool) {
	for t != nil && yield(t) {
		t = t.parent
	}
}

// IsOrFollows reports whether id is t or one of its ancestors.
func (t *Term) IsOrFollows(id packet.Term) bool {
	return t != nil && (t.Term == id || t.parent.IsOrFollows(id))
}

// AtUpdate returns the term in which update seq of t's history was numbered, or nil for 0.
func (t *Term) AtUpdate(seq uint64) *Term {
	for t != nil && t.Before >= seq {
		t = t.parent
	}
	return t
}

// Reach is how many of the first packets of term id's history are also in's.
func (t *Tree) Reach(in *Term, id packet.Term, packets uint64) uint64 {
	if in != nil && id == in.Term {
		return packets
	}
	return min(packets, Share(t.Find(id), in).Packets)
}

// Fork returns the newest term that two histories have in common, or nil.
func Fork(a, b *Term) *Term {
	for a != b {
		if b.ID().After(a.ID()) {
			a, b = b, a
		}
		a = a.parent
	}
	return a
}

// Unforced reports that only sure terms lie between two, so that neither has marked anything that the newer lacks.
func Unforced(a, b *Term) bool {
	fork := Fork(a, b).ID()
	return !fork.IsZero() && a.SureSince(fork) && b.SureSince(fork)
}

// Shared is how much of two histories is the same.
type Shared struct{ Packets, Updates uint64 }

// Share returns where two histories part. A history shares everything with itself, and nothing with nil.
func Share(a, b *Term) Shared {
	if a == nil || b == nil {
		return Shared{}
	}
	shared := Shared{math.MaxUint64, math.MaxUint64}
	for a != b {
		// A term is newer than its parent, so the newer of the two is no ancestor of the other.
		if b.ID().After(a.ID()) {
			a, b = b, a
		}
		shared = Shared{min(shared.Packets, a.First), min(shared.Updates, a.Before)}
		a = a.parent
	}
	return shared
}
