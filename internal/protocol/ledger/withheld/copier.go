package withheld

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// Any member can overstate a sighting, and a thief can sign any packet at any time. So a ruling admits only the packets that
// its signer has checked, and the sightings only tell it what to fetch first.

const (
	// MostUnasked is how many packets of each key a post or spare copies before the operator has spoken, by when their holders may be gone.
	// They stay in memory until then. A thief can make any amount, so any more go to the shelf only if the disk has room for them several times over. Otherwise it keeps only their sums.
	MostUnasked = 4096
	// copyPatience is how long the operator waits for a copy that brings nothing.
	copyPatience = 15 * time.Second
	// shelfStep is how many blocks of its own shelf a node checks before it sees to its links again.
	shelfStep = 64
)

// copier has the packets that a post or spare fetches so as to rule on them.
type copier struct {
	*parts
	seen *sightings

	// fetched lists the packets that have been verified, and await a ruling. blocks has the first of them, by their blockAt.
	fetched stretch.Set
	blocks  map[stretch.Stretch]*fetch.Block
	// tallies has what each term's part of fetched holds.
	tallies map[packet.Term]tally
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
func (c *copier) awaited() stretch.Set {
	var all []stretch.Stretch
	for _, wait := range c.waits {
		all = append(all, wait.packets...)
	}
	return stretch.Join(all)
}

func (c *copier) stopAwaiting(term packet.Term) {
	for _, wait := range c.waits {
		wait.packets = wait.packets.Minus(stretch.Set{allOf(term)})
	}
}

// tally has the last update in some packets, and counts those that end in a ruling's gaps.
type tally struct{ last, inGaps uint64 }

func blockAt(term packet.Term, start uint64) stretch.Stretch {
	return stretch.Stretch{Branch: term, From: start, To: start + packet.BlockSize}
}

func allOf(term packet.Term) stretch.Stretch { return stretch.Stretch{Branch: term, To: stretch.Limit} }

// checkShelf takes a step through the shelf's part of some packets, and reports whether there may be more.
func (c *copier) checkShelf(now time.Duration, wanted stretch.Set) (more bool) {
	left := shelfStep
	for _, all := range wanted {
		for _, run := range c.seen.shelvedOf(all.Branch).Within(stretch.Set{all}).Minus(c.shelfRead) {
			for ; run.Valid() && left > 0; left-- {
				at := blockAt(run.Branch, packet.BlockStart(run.From))
				c.check(at, new(fetch.Block))
				c.shelfRead, c.movedAt = c.shelfRead.With(stretch.Stretch{Branch: run.Branch, From: run.From, To: min(run.To, at.To)}), now
				run.From = at.To
			}
		}
	}
	return left == 0
}

// stillAwaited includes what has been admitted and is not back, since damage may have left a piece of that without its sum.
func (c *copier) stillAwaited() stretch.Set {
	awaited := c.awaited()
	lacking := c.uncopied(awaited)
	for _, run := range awaited {
		if c.keys.HasSums(run.Branch) {
			lacking = append(lacking, c.debts.Outstanding(stretch.Set{run}).Minus(c.seen.shelvedOf(run.Branch)).Minus(c.fetched)...)
		}
	}
	return stretch.Join(lacking)
}

// admissible lists the packets of a term that are on the shelf, have been fetched, or have been admitted before.
func (c *copier) admissible(term packet.Term) stretch.Set {
	admitted, _ := c.keys.OnceAdmitted(term)
	return stretch.Join(slices.Concat(c.seen.shelvedOf(term), c.fetched.Within(stretch.Set{allOf(term)}), admitted))
}

func (c *copier) uncopied(wanted stretch.Set) stretch.Set {
	lacking := wanted
	for _, run := range wanted {
		lacking = lacking.Minus(c.admissible(run.Branch))
	}
	return lacking
}

// toCopy is what the operator waits for, and the first of what the operator has yet to rule on.
func (c *copier) toCopy() stretch.Set {
	if len(c.seen.furthest)+len(c.waits) == 0 || !c.mayRule() {
		return nil
	}
	lacking := c.stillAwaited()
	for _, term := range c.keys.Suspects() {
		if c.keys.Dismissed(term.Term) {
			continue
		}
		room := MostUnasked - min(MostUnasked, c.keptWith(term.Term))
		for _, run := range c.uncopied(stretch.Set{}.With(c.seen.sighted(term))) {
			run.To = min(run.To, packet.BlockStart(run.From+room))
			lacking = lacking.With(run)
		}
	}
	return lacking
}

// keptWith counts the packets that the copy has room for in memory, of all the terms under one term's key.
func (c *copier) keptWith(term packet.Term) (packets uint64) {
	key := c.keys.PostKey(term)
	for at := range c.blocks {
		if key.Equal(c.keys.PostKey(at.Branch)) {
			packets += packet.BlockSize
		}
	}
	return packets
}

// wants yields the packets to fetch, and reports whether yield would take more.
func (c *copier) wants(yield func(fetch.Want) bool) (more bool) {
	for _, run := range c.toCopy().Blocks() {
		for _, lacking := range (stretch.Set{run}).Minus(c.seen.shelvedOf(run.Branch)).Minus(c.fetched) {
			if !yield(fetch.Want{Stretch: lacking, Priority: fetch.Background}) {
				return false
			}
		}
	}
	return true
}

// take keeps as much of a fetched block as signatures vouch for, if it is part of a copy.
func (c *copier) take(now time.Duration, term packet.Term, start uint64, block *fetch.Block) fetch.Verdict {
	at := blockAt(term, start)
	if !slices.ContainsFunc(c.toCopy(), at.Overlaps) {
		return fetch.Taken
	}
	good, verdict, news := c.check(at, block)
	if news {
		c.blocks[at], c.movedAt = good, now
	}
	if c.keptWith(term) > MostUnasked && c.fetched.Covers(at) {
		if c.node.CanShelve(c.awaited().Count()) {
			_ = c.shelve(now, at) // it is fetched again if that fails
		}
		delete(c.blocks, at)
	}
	return verdict
}

// check notes what signatures vouch for in a block, of the packets that have come and the node's own.
func (c *copier) check(at stretch.Stretch, block *fetch.Block) (good *fetch.Block, verdict fetch.Verdict, news bool) {
	term, start := at.Branch, at.From
	own := func(n uint64) []byte {
		if kept := c.blocks[at]; kept != nil && kept[n-start] != nil {
			return kept[n-start]
		}
		return c.shelf.Packet(term, n)
	}
	before := c.fetched
	good, verdict = block.VerifyBatches(start, own, func(first uint64, packets [][]byte) [][]byte {
		packets = c.node.Verified(term, first, packets)
		c.fetched = c.fetched.With(stretch.Stretch{Branch: term, From: first, To: first + uint64(len(packets))})
		return packets
	})
	for _, run := range c.fetched.Minus(before) {
		news = true
		for n := run.From; n < run.To; n++ {
			c.note(term, n, good[n-start])
		}
	}
	return good, verdict, news
}

func (c *copier) note(term packet.Term, n uint64, raw []byte) {
	at := blockAt(term, packet.BlockStart(n))
	if c.sums[at] == nil {
		c.sums[at] = new([packet.BlockSize]authority.Sum)
	}
	c.sums[at][n-at.From] = authority.SumOf(raw)
	if p, err := packet.Parse(raw); err == nil {
		t := c.tallies[term]
		if t.last = max(t.last, p.Through()); c.keys.Gaps(term).Reach(term, n) > n {
			t.inGaps += p.Through() - p.Before
		}
		c.tallies[term] = t
	}
}

// shelveTerm puts on the shelf what is kept of a term, since its holders may have left.
func (c *copier) shelveTerm(now time.Duration, term packet.Term) error {
	for _, run := range c.fetched.Within(stretch.Set{allOf(term)}) {
		if err := c.shelve(now, run); err != nil {
			return err
		}
	}
	for log := range c.shelf.Logs {
		log.Sync(now, nil)
	}
	return nil
}

func (c *copier) shelve(now time.Duration, run stretch.Stretch) error {
	log, err := c.shelf.Branch(now, run.Branch)
	for n := run.From; n < run.To && err == nil; n++ {
		if kept := c.blocks[blockAt(run.Branch, packet.BlockStart(n))]; kept != nil && kept[n%packet.BlockSize] != nil && !log.Has(n) {
			log.Put(now, n, kept[n%packet.BlockSize])
		}
	}
	return err
}

func (c *copier) forget(term packet.Term) {
	c.fetched = c.fetched.Minus(stretch.Set{allOf(term)})
	c.shelfRead = c.shelfRead.Minus(stretch.Set{allOf(term)})
	delete(c.tallies, term)
	maps.DeleteFunc(c.sums, func(at stretch.Stretch, _ *[packet.BlockSize]authority.Sum) bool { return at.Branch == term })
	maps.DeleteFunc(c.blocks, func(at stretch.Stretch, _ *fetch.Block) bool { return at.Branch == term })
}

// review follows news of a suspect term. What another node has ruled on makes room for the rest.
func (c *copier) review(term packet.Term) {
	fetched := c.fetched.Within(stretch.Set{allOf(term)})
	if admitted, _ := c.keys.OnceAdmitted(term); len(c.awaited()) == 0 && (c.keys.Dismissed(term) || len(fetched.Minus(admitted)) == 0) {
		c.forget(term)
	}
	c.fetcher.Review()
}
