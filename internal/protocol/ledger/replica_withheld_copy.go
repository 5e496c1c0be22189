package ledger

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/stretch"
)

// Any member can overstate a sighting, and a thief can sign any packet at any time. So a ruling admits only the packets that
// its signer has checked, and the sightings only tell it what to fetch first.

const (
	// mostUnasked is how many packets of each key a post or spare copies before the operator has spoken, by when their holders may be gone.
	// They stay in memory until then. A thief can make any amount, so any more go to the shelf only if the disk has room for them several times over. Otherwise it keeps only their sums.
	mostUnasked = 4096
	// copyPatience is how long the operator waits for a copy that brings nothing.
	copyPatience = 15 * time.Second
	// shelfStep is how many blocks of its own shelf a node checks before it sees to its links again.
	shelfStep = 64
)

// withheldCopy is the packets that a post or spare fetches so as to rule on them.
type withheldCopy struct {
	// fetched lists the packets that have been verified, and await a ruling. blocks has the first of them, by their blockAt.
	fetched stretch.Set
	blocks  map[stretch.Stretch]*fetch.Block
	// tallies has what each term's part of fetched holds.
	tallies map[TermID]tally
	// sums has one for each packet of fetched. shelfRead is the part of the node's own shelf that has been through the same checks.
	sums      map[stretch.Stretch]*[packet.BlockSize]authority.Sum
	shelfRead stretch.Set
	// waits has one for each command that is copying.
	waits   []*copyWait
	movedAt time.Duration
}

// copyWait is what one command waits for.
type copyWait struct{ packets stretch.Set }

// awaited is all that the operator waits for.
func (c *withheldCopy) awaited() stretch.Set {
	var all []stretch.Stretch
	for _, wait := range c.waits {
		all = append(all, wait.packets...)
	}
	return stretch.Join(all)
}

func (c *withheldCopy) stopAwaiting(term TermID) {
	for _, wait := range c.waits {
		wait.packets = wait.packets.Minus(stretch.Set{allOf(term)})
	}
}

// tally has the last update in some packets, and counts those that end in a ruling's gaps.
type tally struct{ last, inGaps uint64 }

func newWithheldCopy() withheldCopy {
	return withheldCopy{blocks: map[stretch.Stretch]*fetch.Block{}, tallies: map[TermID]tally{}, sums: map[stretch.Stretch]*[packet.BlockSize]authority.Sum{}}
}

func blockAt(term TermID, start uint64) stretch.Stretch {
	return stretch.Stretch{Branch: term, From: start, To: start + packet.BlockSize}
}

func allOf(term TermID) stretch.Stretch { return stretch.Stretch{Branch: term, To: stretch.Limit} }

// CopyWithheld starts to fetch all that a ruling to publish would be about. Call Rule once Copying is false.
func (l *replica) CopyWithheld(now time.Duration, on Withheld) error {
	if !l.mayRule() {
		return errCannotRule
	}
	for _, term := range on.toPublish() {
		on.wait.packets = on.wait.packets.With(l.sighted(term))
	}
	l.copy.waits, l.copy.movedAt = append(l.copy.waits, on.wait), now
	l.history.fetcher.Retry()
	return nil
}

// Copying reports that the withheld packets which the operator waits for are still coming. Each call checks more of those on the node's own shelf.
func (l *replica) Copying(now time.Duration) bool {
	return l.checkShelf(now, l.copy.awaited()) || now < l.copy.movedAt+copyPatience && len(l.stillAwaited()) > 0
}

// checkShelf takes a step through the shelf's part of some packets, and reports whether there may be more.
func (l *replica) checkShelf(now time.Duration, wanted stretch.Set) (more bool) {
	c, left := &l.copy, shelfStep
	for _, all := range wanted {
		for _, run := range l.shelvedOf(all.Branch).Within(stretch.Set{all}).Minus(c.shelfRead) {
			for ; run.Valid() && left > 0; left-- {
				at := blockAt(run.Branch, packet.BlockStart(run.From))
				l.checkCopied(at, new(fetch.Block))
				c.shelfRead, c.movedAt = c.shelfRead.With(stretch.Stretch{Branch: run.Branch, From: run.From, To: min(run.To, at.To)}), now
				run.From = at.To
			}
		}
	}
	return left == 0
}

// stillAwaited includes what has been admitted and is not back, since damage may have left a piece of that without its sum.
func (l *replica) stillAwaited() stretch.Set {
	awaited := l.copy.awaited()
	lacking := l.uncopied(awaited)
	for _, run := range awaited {
		if l.keys.HasSums(run.Branch) {
			lacking = append(lacking, l.outstanding(stretch.Set{run}).Minus(l.shelvedOf(run.Branch)).Minus(l.copy.fetched)...)
		}
	}
	return stretch.Join(lacking)
}

// StopCopying ends the wait that CopyWithheld began for this very listing, and no other.
func (l *replica) StopCopying(on Withheld) {
	l.copy.waits = slices.DeleteFunc(l.copy.waits, func(wait *copyWait) bool { return wait == on.wait })
}

// CopySaved reports that what a ruling has put on the shelf is durable, or else why the last write failed, if it did.
func (l *replica) CopySaved(on Withheld) (bool, error) {
	for _, term := range on.toPublish() {
		if synced, err := l.shelf.Synced(term.Term); !synced {
			return false, err
		}
	}
	return true, nil
}

// marked is how far a term's own packets are known to have been accepted, and are not known to be back. It outlasts a restart.
func (l *replica) marked(term *lineage.Term) uint64 {
	return debts.ByMaker(l.terms, l.state.Marked()).Reach(term.Term, term.First)
}

// sighted is the packets of a term's own that some node is said to keep, and that are not in this one's history.
func (l *replica) sighted(term *lineage.Term) stretch.Stretch {
	return stretch.Stretch{Branch: term.Term, From: l.firstWithheld(term), To: min(max(l.sightings[term.Term].Packets, l.marked(term)), stretch.Limit)}
}

func (l *replica) firstWithheld(term *lineage.Term) uint64 {
	return max(term.First, l.reachIn(l.term, term.Term, stretch.Limit))
}

// shelvedOf lists the packets of a term's history that are on the shelf, under whichever branch's name.
func (l *replica) shelvedOf(term TermID) (held stretch.Set) {
	for _, run := range l.shelf.Held() {
		held = held.With(stretch.Stretch{Branch: term, From: run.From, To: l.reachIn(l.terms.Find(term), run.Branch, run.To)})
	}
	return held
}

// admissible lists the packets of a term that are on the shelf, have been fetched, or have been admitted before.
func (l *replica) admissible(term TermID) stretch.Set {
	admitted, _ := l.keys.OnceAdmitted(term)
	return stretch.Join(slices.Concat(l.shelvedOf(term), l.copy.fetched.Within(stretch.Set{allOf(term)}), admitted))
}

func (l *replica) uncopied(wanted stretch.Set) stretch.Set {
	lacking := wanted
	for _, run := range wanted {
		lacking = lacking.Minus(l.admissible(run.Branch))
	}
	return lacking
}

// toCopy is what the operator waits for, and the first of what the operator has yet to rule on.
func (l *replica) toCopy() stretch.Set {
	if len(l.sightings)+len(l.copy.waits) == 0 || !l.mayRule() {
		return nil
	}
	lacking := l.stillAwaited()
	for _, term := range l.keys.Suspects() {
		if l.keys.Dismissed(term.Term) {
			continue
		}
		room := mostUnasked - min(mostUnasked, l.keptWith(term.Term))
		for _, run := range l.uncopied(stretch.Set{}.With(l.sighted(term))) {
			run.To = min(run.To, packet.BlockStart(run.From+room))
			lacking = lacking.With(run)
		}
	}
	return lacking
}

// keptWith counts the packets that the copy has room for in memory, of all the terms under one term's key.
func (l *replica) keptWith(term TermID) (packets uint64) {
	key := l.keys.PostKey(term)
	for at := range l.copy.blocks {
		if key.Equal(l.keys.PostKey(at.Branch)) {
			packets += packet.BlockSize
		}
	}
	return packets
}

// wantWithheld yields the packets to fetch, with the start of their blocks.
func (l *replica) wantWithheld(yield func(fetch.Want) bool) (more bool) {
	for _, run := range l.toCopy().Blocks() {
		for _, lacking := range (stretch.Set{run}).Minus(l.shelvedOf(run.Branch)).Minus(l.copy.fetched) {
			if !yield(fetch.Want{Stretch: lacking, Priority: fetch.Background}) {
				return false
			}
		}
	}
	return true
}

// takeWithheld keeps as much of a fetched block as signatures vouch for, if it is part of a copy.
func (l *replica) takeWithheld(now time.Duration, term TermID, start uint64, block *fetch.Block) fetch.Verdict {
	c, at := &l.copy, blockAt(term, start)
	if !slices.ContainsFunc(l.toCopy(), at.Overlaps) {
		return fetch.Taken
	}
	good, verdict, news := l.checkCopied(at, block)
	if news {
		c.blocks[at], c.movedAt = good, now
	}
	if l.keptWith(term) > mostUnasked && c.fetched.Covers(at) {
		entry := l.log.SegmentBytes() / int64(l.log.SegmentPackets())
		if l.affords(int64(min(c.awaited().Count(), math.MaxUint32)) * entry) {
			_ = l.shelveCopied(now, at) // it is fetched again if that fails
		}
		delete(c.blocks, at)
	}
	return verdict
}

// checkCopied notes what signatures vouch for in a block, of the packets that have come and the node's own.
func (l *replica) checkCopied(at stretch.Stretch, block *fetch.Block) (good *fetch.Block, verdict fetch.Verdict, news bool) {
	c, term, start := &l.copy, at.Branch, at.From
	own := func(n uint64) []byte {
		if kept := c.blocks[at]; kept != nil && kept[n-start] != nil {
			return kept[n-start]
		}
		return l.shelf.Packet(term, n)
	}
	before := c.fetched
	good, verdict = block.VerifyBatches(start, own, func(first uint64, packets [][]byte) [][]byte {
		packets = l.verified(term, first, packets)
		c.fetched = c.fetched.With(stretch.Stretch{Branch: term, From: first, To: first + uint64(len(packets))})
		return packets
	})
	for _, run := range c.fetched.Minus(before) {
		news = true
		for n := run.From; n < run.To; n++ {
			l.noteCopied(term, n, good[n-start])
		}
	}
	return good, verdict, news
}

func (l *replica) noteCopied(term TermID, n uint64, raw []byte) {
	c, at := &l.copy, blockAt(term, packet.BlockStart(n))
	if c.sums[at] == nil {
		c.sums[at] = new([packet.BlockSize]authority.Sum)
	}
	c.sums[at][n-at.From] = authority.SumOf(raw)
	if p, err := packet.Parse(raw); err == nil {
		t := c.tallies[term]
		if t.last = max(t.last, p.Through()); l.keys.Gaps(term).Reach(term, n) > n {
			t.inGaps += p.Through() - p.Before
		}
		c.tallies[term] = t
	}
}

// shelveCopy puts on the shelf what is kept of a term, since its holders may have left.
func (l *replica) shelveCopy(now time.Duration, term TermID) error {
	for _, run := range l.copy.fetched.Within(stretch.Set{allOf(term)}) {
		if err := l.shelveCopied(now, run); err != nil {
			return err
		}
	}
	for log := range l.shelf.Logs {
		log.Sync(now, nil)
	}
	return nil
}

func (l *replica) shelveCopied(now time.Duration, run stretch.Stretch) error {
	log, err := l.shelf.Branch(now, run.Branch)
	for n := run.From; n < run.To && err == nil; n++ {
		if kept := l.copy.blocks[blockAt(run.Branch, packet.BlockStart(n))]; kept != nil && kept[n%packet.BlockSize] != nil && !log.Has(n) {
			log.Put(now, n, kept[n%packet.BlockSize])
		}
	}
	return err
}

func (c *withheldCopy) forget(term TermID) {
	c.fetched = c.fetched.Minus(stretch.Set{allOf(term)})
	c.shelfRead = c.shelfRead.Minus(stretch.Set{allOf(term)})
	delete(c.tallies, term)
	maps.DeleteFunc(c.sums, func(at stretch.Stretch, _ *[packet.BlockSize]authority.Sum) bool { return at.Branch == term })
	maps.DeleteFunc(c.blocks, func(at stretch.Stretch, _ *fetch.Block) bool { return at.Branch == term })
}

// reviewCopy follows news of a suspect term. What another node has ruled on makes room for the rest.
func (l *replica) reviewCopy(term TermID) {
	fetched := l.copy.fetched.Within(stretch.Set{allOf(term)})
	if admitted, _ := l.keys.OnceAdmitted(term); len(l.copy.awaited()) == 0 && (l.keys.Dismissed(term) || len(fetched.Minus(admitted)) == 0) {
		l.copy.forget(term)
	}
	l.history.fetcher.Review()
}
