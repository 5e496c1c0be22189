package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// These calls carry the stream between disks with no link. What they take in is checked as a
// neighbour's word would be.

// Proofs returns the signed statements that another node needs to trust these packets: the facts, and
// last the mark.
func (l *replica) Proofs() [][]byte {
	return append(slices.Clone(l.facts.all), slices.Clone(l.state.Mark))
}

// Adopt takes one of another node's Proofs, and ignores a false one. Let the disk finish between calls.
func (l *replica) Adopt(now time.Duration, proof []byte) {
	switch {
	case len(proof) > control.MaxMessage:
	case message.KindOf(proof) == message.KindMark:
		l.heardMark(now, &neighbour{}, proof)
	default:
		l.learn(now, nil, proof)
	}
}

// Block is what a node has of one block of a term's history.
type Block struct {
	Term    TermID
	Start   uint64
	Packets [][]byte // nil where one is missing
}

// Blocks yields the node's marked history, and then the branches that it keeps.
func (l *replica) Blocks(yield func(Block) bool) {
	each := func(set stretch.Set, read func(TermID, uint64) []byte) bool {
		for _, s := range set.Blocks() {
			for start := s.From; start < s.To; start += packet.BlockSize {
				b := Block{s.Branch, start, make([][]byte, packet.BlockSize)}
				for n := start; n < min(start+packet.BlockSize, s.To); n++ {
					b.Packets[n-start] = read(s.Branch, n)
				}
				if !yield(b) {
					return false
				}
			}
		}
		return true
	}
	_ = each(l.markedRuns(), func(_ TermID, n uint64) []byte { return l.log.Read(n, nil) }) && each(l.shelf.Held(), l.shelf.Read)
}

// Stored yields the marked updates after number seq that the log holds whole. It passes over any gap.
func (l *replica) Stored(seq uint64) iter.Seq[Update] {
	read := func(n uint64) []byte { return l.log.Read(n, nil) }
	return func(yield func(Update) bool) {
		for _, run := range l.markedRuns() {
			for n := run.From; n < run.To; n++ {
				p, err := packet.Parse(read(n))
				if err != nil || p.Through() <= seq {
					continue
				}
				for number, end := range p.Ends() {
					record, _, whole := l.reading.Bodies.Update(read, n, p, end)
					if whole && number > seq && !yield(l.update(p, number, record)) {
						return
					}
				}
			}
		}
	}
}

func (l *replica) markedRuns() stretch.Set {
	return stretch.Of(l.term.ID(), l.log.Runs, l.mark.packets)
}

// Holding counts the packets that Blocks has: those of the history, and those of branches.
func (l *replica) Holding() (marked, stranded uint64) {
	return l.markedRuns().Count(), l.shelf.Held().Count()
}

// Seed takes one of another node's Blocks, into the log as far as it is this node's history, and otherwise
// as a branch. It only ever adds and mends. It returns how many of those packets are now held or not
// wanted, and how many of them are new.
func (l *replica) Seed(now time.Duration, b Block) (held, added int, err error) {
	end := b.Start + uint64(len(b.Packets))
	for end > b.Start && b.Packets[end-1-b.Start] == nil {
		end--
	}
	shared := l.reachIn(l.term, b.Term, end)
	if marked := min(shared, l.mark.packets); b.Start < marked {
		held, added = l.seedLog(now, l.log, l.term.ID(), b.Start, b.Packets[:marked-b.Start])
		l.deliver(now)
		if uint64(held) == marked-b.Start {
			l.history.plan.Stick.Add(store.Span{From: b.Start, To: marked})
		}
		if b.Start%l.log.SegmentPackets() == 0 {
			l.shed(now)
		}
	}
	if shared < end && l.facts.terms.Find(b.Term) != nil {
		branch, err := l.shelf.Branch(now, b.Term)
		if err != nil {
			return 0, 0, err
		}
		held, added = l.seedLog(now, branch, b.Term, b.Start, b.Packets)
	}
	return held, added, nil
}

// seedLog reads what is there before it writes, since that is how damage comes to light.
func (l *replica) seedLog(now time.Duration, log *store.Log, term TermID, start uint64, offered [][]byte) (held, added int) {
	var own, merged [][]byte
	for i, raw := range offered {
		if own = append(own, log.Read(start+uint64(i), nil)); raw == nil {
			raw = own[i]
		}
		if raw != nil && len(merged) == i && len(raw) <= l.capacity+packet.MaxOverhead {
			merged = append(merged, raw)
		}
	}
	unwanted := start < log.Trimmed() && !l.history.backlog.Keeps(start)
	if !unwanted && !slices.EqualFunc(merged, own[:len(merged)], bytes.Equal) {
		for i, raw := range l.verified(term, start, merged) {
			if n := start + uint64(i); !bytes.Equal(raw, own[i]) {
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
			held++
		}
	}
	return held, added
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
	l.saveFacts()
	l.saveState(done)
}
