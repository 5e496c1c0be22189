package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/protocol/wire"
)

// These calls carry the stream between disks with no link. What they take in is checked as a
// neighbour's word would be.

// CloseRevocations comes before a tool adds to a post's folder. The post would do the same at its next start, but by then a thief's terms
// could be among those that it knows. appointment is the one in its key file, or nil.
func (l *Ledger) CloseRevocations(now time.Duration, appointment []byte) {
	l.keys.Apply(message.Encode(message.Appointment{}, appointment))
	l.learn(now, nil, l.keys.SignClosures(true, false)...)
}

// Adopt takes another node's Proofs, and ignores a false one. It acts only on what all the facts add up to,
// or it could enter a void term on the way, and strand its own history.
func (l *Ledger) Adopt(now time.Duration, proofs ...[]byte) {
	var facts, marks [][]byte
	for _, proof := range proofs {
		switch {
		case len(proof) > wire.LongestMessage:
		case message.KindOf(proof) == message.KindMark:
			marks = append(marks, proof)
		default:
			facts = append(facts, proof)
		}
	}
	l.learn(now, nil, facts...)
	for _, mark := range marks {
		l.heardMark(now, &neighbour{}, mark)
	}
}

// Expect comes before the Blocks of a view. If they go further than this post's log ever did, the log is an old
// copy, which they would hide. done hears when that is saved.
func (l *replica) Expect(source View, done store.Done) {
	l.election.Outgrown(l.signedEndOf(source))
	l.saveState(done)
}

// signedEndOf is how far a view has the node's history beyond its log, by the post's signatures, or 0. Any packets can be added to a stick.
func (l *replica) signedEndOf(source View) uint64 {
	for _, run := range slices.Backward(source.History()) {
		for end := l.reachIn(l.term, source.term, run.To); end > max(run.From, l.log.End()); end = packet.BlockStart(end - 1) {
			var block fetch.Block
			b := Block{Term: source.term, Start: packet.BlockStart(end - 1), Packets: block[:]}
			for n := b.Start; n < end; n++ {
				block[n-b.Start] = source.packet(n)
			}
			b.Digests = source.l.digestsFor(b)
			l.takeDigests(b)
			good, _ := l.verifyEach(l.term.ID(), l.term.ID(), b.Start, &block)
			for i, raw := range slices.Backward(good[:]) {
				if raw != nil {
					return b.Start + uint64(i) + 1
				}
			}
		}
	}
	return 0
}

// mostSiteHoles is as many segments as an import may take beyond the tablet's room.
const mostSiteHoles = 4

func (h historyHost) HeardOfHole(now time.Duration, hole stretch.Stretch) {
	l, size := h.l, h.l.log.SegmentPackets()
	hole.To = min(hole.To, l.reachIn(l.term, hole.Branch, l.mark.packets), hole.From-hole.From%size+size)
	if holes := l.state.SiteHoles; !l.me.IsPost() && hole.Valid() && !slices.Contains(holes, hole) {
		l.state.SiteHoles, l.state.stale = append(holes[max(len(holes)+1-mostSiteHoles, 0):], hole), true
		l.choresBy(now + lazyMarkSave)
	}
}

// fillsHole reports that the site was last known to lack some of that block of the node's history.
func (l *replica) fillsHole(start uint64) bool {
	return slices.ContainsFunc(l.state.SiteHoles, func(hole stretch.Stretch) bool {
		return hole.From < start+packet.BlockSize && start < l.reachIn(l.term, hole.Branch, hole.To)
	})
}

// Seed takes one of another node's Blocks, into the log as far as it is this node's history, and otherwise
// as a branch. It needs no mark, since the only one may be lost, or count only once the packets are here. It only ever
// adds and mends. It returns how many of those packets are now held or not wanted, and how many of them are new.
func (l *replica) Seed(now time.Duration, b Block) (held, added int, err error) {
	end := b.Start + uint64(len(b.Packets))
	for end > b.Start && b.Packets[end-1-b.Start] == nil {
		end--
	}
	l.takeDigests(b)
	var same store.Spans
	shared := l.reachIn(l.term, b.Term, end)
	if b.Start < shared && !l.isRefuted(now, b) {
		size := l.log.SegmentPackets()
		opensSegment := l.log.CountWithin(b.Start-b.Start%size, b.Start) == 0
		same, added = l.seedLog(now, l.log, l.term.ID(), b.Start, b.Packets[:shared-b.Start])
		l.deliver(now)
		for _, span := range same {
			if !l.fillsHole(b.Start) { // that is shed only once the post has it
				l.history.plan.Stick.Add(span)
			}
		}
		if opensSegment {
			l.shedAround(now, max(l.frontier(), b.Start)) // nothing will fill a hole that the stick has passed
		}
	}
	if shared < end && l.terms.Find(b.Term) != nil {
		branch, err := l.shelf.Branch(now, b.Term)
		if err != nil {
			return 0, 0, err
		}
		same, added = l.seedLog(now, branch, b.Term, b.Start, b.Packets)
	}
	return int(same.Within(store.Span{From: b.Start, To: end})), added, nil
}

// seedLog reads what is there before it writes, since that is how damage comes to light. same is the offered
// packets that are now held or not wanted.
func (l *replica) seedLog(now time.Duration, log *store.Log, term TermID, start uint64, offered [][]byte) (same store.Spans, added int) {
	var own, merged fetch.Block
	for i := range own {
		own[i] = log.Read(start+uint64(i), nil)
		if merged[i] = own[i]; i < len(offered) && offered[i] != nil && len(offered[i]) <= l.capacity+packet.MaxOverhead {
			merged[i] = offered[i]
		}
	}
	unwanted := start < log.Trimmed() && !l.history.backlog.Keeps(start) && !l.fillsHole(start)
	if !unwanted && !slices.EqualFunc(merged[:], own[:], bytes.Equal) {
		good, _ := l.verifyEach(term, term, start, &merged)
		for i, raw := range good {
			if n := start + uint64(i); raw != nil && !bytes.Equal(raw, own[i]) {
				if own[i] != nil {
					log.Withdraw(now, n, n+1) // its checksum was right, and the post's signature is on another
				}
				log.Put(now, n, raw)
				own[i], added = raw, added+1
			}
		}
	}
	for i, raw := range offered {
		if raw != nil && (unwanted || bytes.Equal(raw, own[i])) {
			same.Add(store.Span{From: start + uint64(i), To: start + uint64(i) + 1})
		}
	}
	return same, added
}

// Shelve takes a step towards putting aside what Adopt has stranded, and reports whether there is more
// to do, and any trouble with the disk. Let the disk finish between calls.
func (l *replica) Shelve(now time.Duration) (more bool, err error) {
	more, err = l.shelf.Salvage(now), l.diskTrouble()
	for log := range l.shelf.Logs {
		err = cmp.Or(err, log.Err())
	}
	return more, err
}

// Flush saves all that the node holds and knows. done hears first of the log and then of the rest.
func (l *replica) Flush(now time.Duration, done store.Done) {
	l.log.Sync(now, done)
	for log := range l.shelf.Logs {
		log.Sync(now, done)
	}
	l.facts.Save()
	l.saveState(done)
}
