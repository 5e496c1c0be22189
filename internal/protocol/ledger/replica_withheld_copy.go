package ledger

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/stretch"
)

// Any member can overstate a sighting, and a thief can sign any packet at any time. So a ruling admits only the packets that
// its signer has on its own shelf, and the sightings only tell it what to copy there first.

const (
	// mostUnasked is how many packets a post or spare copies before the operator has spoken, by when their holders may be gone.
	// They stay in memory until then, since a thief can make any amount.
	mostUnasked = 4096
	// copyPatience is how long the operator waits for a copy that brings nothing.
	copyPatience = 15 * time.Second
)

// withheldCopy is the packets that a post or spare fetches so as to rule on them.
type withheldCopy struct {
	// blocks has the verified packets that fetched lists, by their blockAt. They are not on the shelf yet.
	blocks  map[stretch.Stretch]*fetch.Block
	fetched stretch.Set
	// awaited is what the operator waits for.
	awaited stretch.Set
	movedAt time.Duration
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
		l.copy.awaited = l.copy.awaited.With(l.sighted(term))
	}
	l.copy.movedAt = now
	l.history.fetcher.Retry()
	return nil
}

// Copying reports that the withheld packets which the operator waits for are still coming.
func (l *replica) Copying(now time.Duration) bool {
	if c := &l.copy; now >= c.movedAt+copyPatience || len(l.uncopied(c.awaited)) == 0 {
		c.awaited = nil
	}
	return l.copy.awaited != nil
}

// sighted is the packets of a term's own that some node is said to keep, and that are not in this one's history.
// A mark says so too, and outlasts a restart.
func (l *replica) sighted(term *lineage.Term) stretch.Stretch {
	marked := debts.ByMaker(&l.facts.terms, l.state.Marked()).Reach(term.Term, term.First)
	return stretch.Stretch{Branch: term.Term, From: l.firstWithheld(term), To: min(max(l.sightings[term.Term].Packets, marked), stretch.Limit)}
}

func (l *replica) firstWithheld(term *lineage.Term) uint64 {
	return max(term.First, l.reachIn(l.term, term.Term, stretch.Limit))
}

// shelvedOf lists the packets of a term's history that are on the shelf, under whichever branch's name.
func (l *replica) shelvedOf(term TermID) (held stretch.Set) {
	for _, run := range l.shelf.Held() {
		held = held.With(stretch.Stretch{Branch: term, From: run.From, To: l.reachIn(l.facts.terms.Find(term), run.Branch, run.To)})
	}
	return held
}

// admissible lists the packets of a term that are on the shelf, or that a ruling has admitted before.
func (l *replica) admissible(term TermID) stretch.Set {
	admitted, _ := l.keys.OnceAdmitted(term)
	return stretch.Join(append(l.shelvedOf(term), admitted...))
}

func (l *replica) uncopied(wanted stretch.Set) stretch.Set {
	lacking := wanted.Minus(l.copy.fetched)
	for _, run := range wanted {
		lacking = lacking.Minus(l.admissible(run.Branch))
	}
	return lacking
}

// toCopy is what the operator waits for, and the first of what the operator has yet to rule on.
func (l *replica) toCopy() stretch.Set {
	if len(l.sightings)+len(l.copy.awaited) == 0 || !l.mayRule() {
		return nil
	}
	lacking := l.uncopied(l.copy.awaited)
	room := mostUnasked - min(mostUnasked, uint64(len(l.copy.blocks))*packet.BlockSize)
	for _, term := range l.keys.Suspects() {
		if l.keys.Dismissed(term.Term) {
			continue
		}
		for _, run := range l.uncopied(stretch.Set{}.With(l.sighted(term))) {
			run.To = min(run.To, packet.BlockStart(run.From+room))
			lacking = lacking.With(run)
		}
	}
	return lacking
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
	own := func(n uint64) []byte {
		if kept := c.blocks[at]; kept != nil && kept[n-start] != nil {
			return kept[n-start]
		}
		return l.shelf.Packet(term, n)
	}
	before := c.fetched.Count()
	good, verdict := block.VerifyBatches(start, own, func(first uint64, packets [][]byte) [][]byte {
		packets = l.verified(term, first, packets)
		c.fetched = c.fetched.With(stretch.Stretch{Branch: term, From: first, To: first + uint64(len(packets))})
		return packets
	})
	if c.fetched.Count() == before {
		return verdict
	}
	if c.blocks[at], c.movedAt = good, now; slices.ContainsFunc(c.awaited, allOf(term).Overlaps) {
		if l.shelveCopy(now, term) != nil {
			c.awaited = nil // Rule meets the same, and says so
		}
	}
	return verdict
}

// shelveCopy moves what has been fetched of a term to the shelf.
func (l *replica) shelveCopy(now time.Duration, term TermID) error {
	for _, run := range l.copy.fetched.Within(stretch.Set{allOf(term)}) {
		log, err := l.shelf.Branch(now, term)
		if err == nil && uint64(log.Room()) < run.To-run.From {
			err = log.Err()
		}
		if err != nil {
			return err
		}
		for n := run.From; n < run.To; n++ {
			if raw := l.copy.blocks[blockAt(term, packet.BlockStart(n))][n%packet.BlockSize]; raw != nil && !log.Has(n) {
				log.Put(now, n, raw)
			}
		}
	}
	l.copy.forget(term)
	return nil
}

func (c *withheldCopy) forget(term TermID) {
	c.fetched = c.fetched.Minus(stretch.Set{allOf(term)})
	maps.DeleteFunc(c.blocks, func(at stretch.Stretch, _ *fetch.Block) bool { return at.Branch == term })
}

// reviewCopy follows news of a suspect term. What another node has ruled on makes room for the rest.
func (l *replica) reviewCopy(term TermID) {
	fetched := l.copy.fetched.Within(stretch.Set{allOf(term)})
	if admitted, _ := l.keys.OnceAdmitted(term); l.copy.awaited == nil && (l.keys.Dismissed(term) || len(fetched.Minus(admitted)) == 0) {
		l.copy.forget(term)
	}
	l.history.fetcher.Review()
}
