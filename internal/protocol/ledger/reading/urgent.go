package reading

import (
	"math/bits"
	"slices"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

const (
	// mostAtOnce is how many packets one reader has fetched at a time.
	mostAtOnce = 16
	// mostSpans is how far a reader looks ahead of an update that it waits for.
	mostSpans = 256
	// A span that has lost its last packet halveAfter times is halved. So a long chain of orders is followed in many places at
	// once, and its oldest come first.
	halveAfter = 2
	// turnSteps ends a turn that finds nothing, so that a reader cannot hold up the node's loop.
	turnSteps = 4096
)

// Sparse is a Source of which any one packet can be fetched.
type Sparse interface {
	Source
	Has(n uint64) bool
	// Seek has packet n fetched, for as long as somebody asks several times a second.
	Seek(n uint64)
	// Absent is the packets around n that a search has found nowhere, or an empty stretch.
	Absent(n uint64) (from, to uint64)
	// Lost reports that some absent packets will not come.
	Lost(from, to uint64) bool
}

// Urgent is the urgent updates of one history. The mark says where the newest ends, and each packet's skip where the one before does.
// So a reader needs only their packets, however many lie between.
type Urgent struct {
	// Newest is one more than the last accepted packet in which one may end. Given is the highest number that any reader has had.
	Newest, Given uint64

	stream Stream
	source Sparse
	term   *lineage.Term
}

// NewUrgent returns those of a term's history, with nothing to read yet.
func NewUrgent(source Sparse, term *lineage.Term, books packet.Books) *Urgent {
	return &Urgent{stream: Stream{Bodies: packet.Reader{Books: books}, source: source}, source: source, term: term}
}

// Packets is how far readers may go.
func (u *Urgent) Packets() uint64 { return u.stream.Packets }

// Extend lets readers go as far as that many packets. No urgent update ends in those from quiet on.
func (u *Urgent) Extend(packets, quiet uint64) {
	u.stream.Packets, u.Newest = packets, min(quiet, packets)
}

// Walk is what a reader of urgent updates keeps between its turns. The zero value is ready.
type Walk struct {
	// Seq is the last update that it has had, or knows not to be urgent.
	Seq uint64
	// Unskipped is the last update known to be in a packet with no skip. Up to there the caller must read every update, and move Seq on.
	Unskipped uint64
	// WithEnds has it given each packet.Record.End too. Where a post did not mark those, that is every update with a label.
	WithEnds bool

	urgent *Urgent // in which the rest holds
	given  uint64  // the cursor that the reader will come back with
	// Every urgent update after Seq and Unskipped that ends before packet end does so in spans, which are in order.
	spans []span
	end   uint64

	progress Progress
	// lacking is the latest of so many packets that the next update has been found to need.
	lacking uint64
	misses  int
}

type span struct {
	from, to uint64
	hops     int
}

// middle is the roundest number near it, so that the readers of a crowd ask for the same packets.
func (s span) middle() uint64 {
	low, high := s.from+(s.to-s.from)/4, s.to-1-(s.to-s.from)/4
	return high &^ (1<<(bits.Len64(low^high)-1) - 1)
}

// Waits reports that the reader may lack an accepted urgent update. It should then ask again several times a second.
func (w *Walk) Waits() bool { return w.urgent == nil || len(w.spans) > 0 || w.Seq < w.Unskipped }

// Begin starts a turn of the reader that has had update seq.
func (u *Urgent) Begin(w *Walk, seq uint64, turnIsOver func() bool) {
	newest := u.Newest
	if w.urgent != u || w.given != seq {
		*w = Walk{urgent: u, Seq: seq, WithEnds: w.WithEnds, given: seq, end: u.stream.PlaceOf(seq)}
		// A mark does not say whether its post counted ends, and its last packet does.
		if all := u.stream.Packets; w.WithEnds && newest < all && u.source.Has(all-1) {
			newest = all
		}
	}
	w.progress.TurnIsOver, w.progress.last, w.progress.Paused = turnIsOver, noPacket, false
	if last := len(w.spans) - 1; w.end < newest && last >= mostSpans {
		w.spans[last].to = newest
	} else if w.end < newest {
		w.spans = append(w.spans, span{from: w.end, to: newest})
	}
	w.end = u.stream.Packets
}

// Gave says that the reader has been given update seq.
func (u *Urgent) Gave(w *Walk, seq uint64) { w.Seq, w.given, u.Given = seq, seq, max(u.Given, seq) }

// Read takes up to limit urgent updates, and has the packets fetched that stop it. If those are lost, resume is the
// number from which the reader can go on, and otherwise 0. It may pause with nothing taken.
func (u *Urgent) Read(w *Walk, limit int, take Take) (resume uint64, paused bool) {
	t := turn{Urgent: u, Walk: w, take: take, left: limit}
	for steps := 0; t.at < min(len(w.spans), mostSpans) && t.sought < mostAtOnce && t.resume == 0; steps++ {
		if t.isFull() || w.progress.Paused || steps == turnSteps || w.Seq < w.Unskipped {
			return 0, true
		}
		t.step()
	}
	return t.resume, w.Seq < w.Unskipped
}

// turn is one call of Read. The spans before at must wait.
type turn struct {
	*Urgent
	*Walk
	take                    Take
	left, bytes, at, sought int
	resume                  uint64
}

func (t *turn) isFull() bool { return t.left <= 0 || t.bytes >= maxReadBytes }

func (t *turn) seek(n uint64) {
	t.source.Seek(n)
	t.sought++
}

// step makes one span smaller, or leaves it to wait.
func (t *turn) step() {
	s := t.spans[t.at]
	first, end := t.source.Run(s.from)
	switch startsHeld := first == s.from && first < end; {
	case startsHeld && t.at == 0 && s.to-s.from <= packet.BlockSize:
		t.withPacket(s.from, t.deliver)
	case startsHeld && s.to-s.from == 1:
		t.at++
	case s.hops >= halveAfter && s.to-s.from > 1:
		t.split(s.middle())
	case t.source.Has(s.to - 1):
		t.withPacket(s.to-1, t.hop)
	case first < end && end < s.to:
		t.split(end)
	default:
		t.await(s)
	}
}

func (t *turn) withPacket(n uint64, use func(n uint64, p packet.Packet)) {
	if t.progress.pausesAt(n) {
		return
	}
	if p, err := packet.Parse(t.stream.Packet(n)); err == nil {
		use(n, p)
	} else if t.source.Has(n) { // and cannot be read just now
		t.at++
	}
}

func (t *turn) split(n uint64) {
	s := t.spans[t.at]
	t.spans = slices.Replace(t.spans, t.at, t.at+1, span{from: s.from, to: n}, span{from: n, to: s.to})
}

// hop takes packet n off the end of the span, with all that its skip rules out.
func (t *turn) hop(n uint64, p packet.Packet) {
	s := &t.spans[t.at]
	if s.to, s.hops = n, s.hops+1; p.EndsUrgent() {
		t.spans = slices.Insert(t.spans, t.at+1, span{from: n, to: n + 1})
	}
	t.ruleOut(n, p)
}

// ruleOut takes what packet n shows to be of no interest out of the spans before it, and reports whether that was any.
func (t *turn) ruleOut(n uint64, p packet.Packet) (changed bool) {
	// A post speaks only for its own term, so that a thief's skip can hide no honest order.
	from := max(n-min(n, p.Skip), t.term.AtPacket(n).First)
	if !p.HasSkip() {
		t.Unskipped = max(t.Unskipped, p.Before)
	}
	if t.WithEnds && !p.SkipsToEnds {
		t.Unskipped = max(t.Unskipped, p.Through())
	}
	if p.Before <= max(t.Seq, t.Unskipped) {
		from = 0
	}
	for i := range t.spans[:t.at+1] {
		if s := &t.spans[i]; s.to > from {
			s.to, changed, t.at = from, true, min(t.at, i)
		}
	}
	t.spans = slices.DeleteFunc(t.spans, func(s span) bool { return s.from >= s.to })
	return changed
}

// deliver takes the urgent updates that end in packet n, which starts the first span.
func (t *turn) deliver(n uint64, p packet.Packet) {
	for seq, end := range p.Ends() {
		// A post that marked no ends removed a call with no label, which is looked for only where that costs no fetching.
		mayBeEnd := t.WithEnds && !p.SkipsToEnds && !end.Labelled && !end.Urgent && t.holdsAllOf(n, p)
		if isEnd := end.End || end.Labelled && !p.SkipsToEnds || mayBeEnd; seq <= t.Seq || !end.Urgent && (!isEnd || !t.WithEnds) || end.Echo {
			continue
		}
		if t.isFull() {
			return
		}
		if _, begun := t.progress.update.End(); begun {
			t.progress.last = noPacket // or a slow disk would end every turn before the next piece
		}
		record, lacking, ok := t.stream.assemble(&t.progress, n, p, end)
		if !ok {
			if !t.progress.Paused {
				t.awaitPiece(seq, lacking, n-min(n, p.Back))
			}
			return
		}
		if mayBeEnd && !distress.Concerns(packet.Label{}, record.Body) {
			t.Seq = seq
			continue
		}
		t.take(p, seq, record)
		t.Gave(t.Walk, seq)
		t.left, t.bytes, t.misses = t.left-1, t.bytes+len(record.Body), 0
	}
	if t.spans[0].from++; t.spans[0].from == t.spans[0].to {
		t.spans = t.spans[1:]
	}
}

// holdsAllOf reports that the node has the packets that any update which ends in packet n may need.
func (t *turn) holdsAllOf(n uint64, p packet.Packet) bool {
	from := packet.BlockStart(n - min(n, p.Back))
	first, end := t.source.Run(from)
	return first == from && end > n
}

// awaitPiece seeks a packet that update seq needs, which has no piece before packet first. The more it has needed, the more of those before are sought too.
func (t *turn) awaitPiece(seq, lacking, first uint64) {
	if _, begun := t.progress.update.End(); begun {
		lacking, _ = t.progress.update.Next()
	} else {
		first = packet.BlockStart(lacking) // it was compressed against that one
	}
	if lacking != t.lacking || t.misses == 0 {
		t.lacking, t.misses = lacking, t.misses+1
	}
	for back := range min(uint64(t.misses*t.misses), mostAtOnce, lacking+1-min(first, lacking)) {
		if !t.source.Has(lacking - back) {
			t.seek(lacking - back)
		}
	}
	if from, to := t.source.Absent(lacking); from < to && t.source.Lost(lacking, lacking+1) {
		t.resume = seq
	}
	t.at++
}

// await seeks the last packet of a span of which the node has none.
func (t *turn) await(s span) {
	t.seek(s.to - 1)
	from, to := t.source.Absent(s.to - 1)
	if from < to && s.from < from {
		t.split(from)
		return
	}
	// The first packet after a hole may show that the hole has no urgent update. If not, it says where to go on.
	if from < to {
		if n, p, held := t.pastHole(s.to, to); held && t.ruleOut(n, p) {
			return
		} else if t.at == 0 && t.source.Lost(s.from, s.to) && held {
			t.resume = p.Before
		}
	}
	t.at++
}

// pastHole returns the first packet from n on that is not absent, as those before end are, or seeks it.
func (t *turn) pastHole(n, end uint64) (next uint64, p packet.Packet, held bool) {
	first, held := t.stream.nextReadable(n)
	for ; !held || first > end; _, end = t.source.Absent(end) {
		if end >= t.stream.Packets {
			return 0, p, false
		}
		t.seek(end)
		if from, to := t.source.Absent(end); from == to {
			return 0, p, false
		}
	}
	p, held = t.stream.readable(first)
	return first, p, held && first < t.stream.Packets
}
