package sim

import (
	"bytes"
	"maps"
	"slices"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/store"
)

// The checker's evidence for `durable` comes from reading, after each sync, only what the disk would
// keep through a power cut, and finding there the very bytes that were published. To keep that cheap,
// only updates that await their acknowledgement are looked for: all through a post's log, and then in
// the same place on the other disks. Looking in the wrong place can miss a copy, and so fail a good
// run, but cannot make one up.

// place is where on a post's disk some updates start, the last of which has that counter.
type place struct{ packet, counter uint64 }

// evidence says where to look. It changes only between windows.
type evidence struct {
	usual, urgent openUpdates
	places        []place
	from          uint64 // the least of the places' packets
	reports       reportCopies
	hidden        hiddenTries
}

func (e *evidence) collect(h *host) {
	e.places = append(e.places, h.witness.found...)
	h.witness.found = h.witness.found[:0]
	e.reports.collect(h)
	e.hidden.collect(h)
}

func (e *evidence) settle(p *publisher) {
	e.usual, e.urgent = p.usual.open, p.urgent.open
	firstOpen := p.firstUnsettled()
	e.places = slices.DeleteFunc(e.places, func(p place) bool { return p.counter < firstOpen })
	for i, p := range e.places {
		if i == 0 || p.packet < e.from {
			e.from = p.packet
		}
	}
}

// witness follows one disk's log from outside its node.
type witness struct {
	log     *store.Reader
	began   uint64   // where it started to look; a gap before that may have filled since
	next    uint64   // the first packet that it has not seen
	last    []byte   // the packet before next
	skipped []uint64 // where the holes start that it has looked past
	bodies  packet.Reader

	// How far it has ever seen, and the packets there that later updates need. Later damage must not hide what follows,
	// nor that an update's start was synced.
	furthest uint64
	seen     map[uint64][]byte

	firstRun, lastRun uint64       // consecutive updates that are found and not yet recorded
	found             []place      // at a post, for Sim.share
	reports           []reportFind // for that too
	tries             []loggedTry  // and those
}

// forget starts afresh, on what may be another disk.
func (w *witness) forget() { *w = witness{found: w.found, reports: w.reports, tries: w.tries} }

// numbers reports whether new updates may turn up anywhere in the host's log. A former post is a tablet,
// whose log may have long gaps.
func (h *host) numbers() bool {
	return h.sim.publisher.post == h || h.node != nil && h.node.Ledger().Leads()
}

// inspect records the open updates that the host's disk has synced since the last look.
func (w *witness) inspect(h *host) {
	e := &h.sim.evidence
	from := e.from
	if h.sim.hasReports() {
		from = 0
	}
	if h.numbers() {
		from = 0
	} else if len(e.places) == 0 && !h.sim.hasReports() {
		return
	} else if h.node != nil {
		from = max(from, h.node.Ledger().Floor()) // a tablet bears witness beyond a gap
	}
	if w.log == nil {
		w.log, w.bodies.Books = h.logIn(h.disk.files.SyncedAsWritten()), booksOn(h.disk.files.SyncedAsWritten())
	}
	// A term has one history, so if the last packet is as it was, then so are those before it.
	if w.next <= from || from < w.began || len(w.last) == 0 || !bytes.Equal(w.read(h, w.next-1), w.last) {
		w.began, w.next, w.skipped = from, from, nil
	}
	for i, hole := range w.skipped {
		if w.read(h, hole) != nil {
			w.next, w.skipped = hole, w.skipped[:i]
			break
		}
	}
	for n, more := w.next, true; more; n, more = w.after(h, n) {
		raw := w.read(h, n)
		if p, err := packet.Parse(raw); err == nil && (p.Book == book.Name{} || w.bodies.Books(p.Book) != nil) {
			if n > w.next {
				w.skipped = append(w.skipped, w.next)
			}
			w.next, w.last, w.furthest = n+1, bytes.Clone(raw), max(w.furthest, n+1)
			w.remember(n, p)
			w.examine(h, n, p)
			if h.skips.checkPacket(n, p); h.numbers() {
				w.checkPage(n, p, w.seen[n-1])
			}
		}
	}
	w.flush(h)
}

// after is where to look once packet n has been tried. Past a hole of any length the node's word says where.
func (w *witness) after(h *host, n uint64) (uint64, bool) {
	if n < w.next {
		return w.next, true
	}
	next, held := h.node.Ledger().NextHeld(n + 1)
	if n < w.furthest && (!held || w.furthest < next) {
		return w.furthest, true
	}
	return next, held
}

func (w *witness) read(h *host, n uint64) []byte {
	scratch := &h.worker.scratch
	raw := w.log.Read(n, scratch.packet[:0])
	if raw != nil {
		scratch.packet = raw
	}
	return raw
}

// remember keeps packet n, which is w.last, for as long as later updates may need it.
func (w *witness) remember(n uint64, p packet.Packet) {
	if w.seen == nil {
		w.seen = map[uint64][]byte{}
	}
	if len(w.seen) > packet.BlockSize && n%packet.BlockSize == 0 {
		maps.DeleteFunc(w.seen, func(old uint64, _ []byte) bool { return old < packet.BlockStart(n-p.Back) })
	}
	w.seen[n] = w.last
}

func (w *witness) synced(n uint64) []byte {
	if raw := w.log.Read(n, nil); raw != nil {
		return raw
	}
	return w.seen[n]
}

// examine notes the open updates that end in packet n.
func (w *witness) examine(h *host, n uint64, p packet.Packet) {
	for _, update := range p.Ends() {
		if h.sim.hasReports() {
			w.examineReport(h, n, p, update)
		}
		update.Counter = h.openUpdates(update.Publisher).find(update.Counter, func() ([]byte, bool) {
			whole, _, ok := w.bodies.Update(w.synced, n, p, update)
			_, body, err := whole.CutLabel()
			return body, ok && err == nil
		})
		if update.Counter == 0 {
			continue
		}
		if w.firstRun == 0 || update.Counter != w.lastRun+1 {
			w.flush(h)
			w.firstRun = update.Counter
			if h.numbers() {
				w.found = append(w.found, place{packet: packet.BlockStart(n - p.Back)})
				h.markChanged()
			}
		}
		if w.lastRun = update.Counter; h.numbers() {
			w.found[len(w.found)-1].counter = update.Counter
		}
	}
}

// openUpdates has those that may have been offered under a key.
func (h *host) openUpdates(key packet.Publisher) *openUpdates {
	usual, urgent := &h.sim.evidence.usual, &h.sim.evidence.urgent
	if p := h.sim.publisher; p.post == h {
		usual, urgent = &p.usual.open, &p.urgent.open // it may have gone on within this window
	}
	if key == urgentKey {
		return urgent
	}
	return usual
}

func (w *witness) flush(h *host) {
	if w.firstRun != 0 {
		h.sim.recorder.Sync(record.Sync{At: h.now, Node: h.number, First: w.firstRun, Last: w.lastRun})
		w.firstRun = 0
	}
}
