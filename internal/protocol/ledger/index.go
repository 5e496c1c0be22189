package ledger

import (
	"encoding/binary"
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/store"
)

const (
	// checkpointGap is how many packets a start of the post may have to read.
	checkpointGap = 1 << 16
	// indexStep is how many packets are read before the node sees to its links again.
	indexStep = 4096
	// indexRest follows each step that nobody waits for.
	indexRest = 40 * time.Millisecond
)

// indexer keeps the table of repeats at a node that may become the post. The table must cover the
// whole log: an update that it passed over would be published again when retried.
type indexer struct {
	table      *repeat.Table // nil while the post has it
	term       *lineage.Term // the history that it reads
	next       uint64
	dueAt      time.Duration
	checkpoint checkpoint
}

// checkpoint keeps the table on disk, behind a checkpointHeader.
type checkpoint struct {
	value   *store.Value
	packets uint64 // that the last one covers
}

// checkpointHeader says that a checkpoint covers the first Packets of Term's history.
type checkpointHeader struct {
	Term    TermID
	Packets uint64
}

// dueCheckpoint returns a checkpoint of a table that covers so many packets, if it is time for one.
func (l *Ledger) dueCheckpoint(table *repeat.Table, packets uint64) []byte {
	c := &l.indexer.checkpoint
	if c.value == nil || packets < c.packets+checkpointGap {
		return nil
	}
	c.packets = packets
	header, _ := binary.Append(nil, binary.BigEndian, checkpointHeader{l.term.Term, packets})
	return table.Append(header)
}

// followLog indexes what a spare or a refilling post has gained, so that its term need not wait for that.
func (l *Ledger) followLog(now time.Duration) {
	x := &l.indexer
	x.dueAt = control.Never
	if !l.me.IsPost() || l.term == nil || l.post != nil || l.poll != nil && l.poll.opening != nil {
		return
	}
	// No term that this node opens can start before end.
	end := packet.BlockStart(min(l.reading.packets, l.log.Missing(0)))
	l.loadIndex(math.MaxUint64)
	if l.advanceIndex(end); x.next < end {
		x.dueAt = now + indexRest
	} else if checkpoint := l.dueCheckpoint(x.table, x.next); checkpoint != nil {
		l.indexer.checkpoint.value.Set(checkpoint, nil)
	}
}

// indexUpTo takes a step towards having the first packets of the log indexed, and reports whether they are.
func (l *Ledger) indexUpTo(_ time.Duration, packets uint64) bool {
	l.loadIndex(packets)
	l.advanceIndex(packets)
	return l.indexer.next == packets
}

// advanceIndex takes a step towards packet end, and stops at a hole.
func (l *Ledger) advanceIndex(end uint64) {
	x := &l.indexer
	for stop := min(end, x.next+indexStep); x.next < stop; x.next++ {
		p, ok := l.parsed(x.next)
		if !ok {
			return
		}
		for seq, record := range p.Ends() {
			x.table.Add(seq, record)
		}
	}
}

// loadIndex makes sure that the table covers only the node's own history, and at most limit packets
// of it. It falls back on the checkpoint, and then on an empty table.
func (l *Ledger) loadIndex(limit uint64) {
	x := &l.indexer
	covered := x.term.ID()
	if x.term = l.term; x.table != nil && x.next <= l.reachIn(l.term, covered, limit) {
		return
	}
	x.table, x.next = repeat.New(repeat.MaxRuns), 0
	value, data, _ := l.openValue("repeats") // it is only ever a short cut
	if l.indexer.checkpoint.value == nil {
		l.indexer.checkpoint.value = value
	}
	var header checkpointHeader
	if size, err := binary.Decode(data, binary.BigEndian, &header); err == nil && header.Packets <= l.reachIn(l.term, header.Term, limit) {
		if table, err := repeat.Load(repeat.MaxRuns, data[size:]); err == nil {
			x.table, x.next = table, header.Packets
		}
	}
	l.indexer.checkpoint.packets = x.next
}
