package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
)

// urgentReader is an application that wants only the urgent updates. Its cursor outlives the node and its disk.
type urgentReader struct {
	cursor ledger.Cursor
	// progress lasts as long as its connection, which is to that ledger.
	progress ledger.Progress
	log      *ledger.Ledger
	// It reads again when one of these has changed, or at retryAt.
	news, epoch uint64
	retryAt     time.Duration
	toldOfGap   bool
}

// ReadUrgent starts an application at a node which wants every urgent update, and no other.
func (s *Sim) ReadUrgent(node int) {
	s.hosts[node].readUrgent()
	s.hosts[node].stir()
}

// drawsUrgentReader gives one to every other node under scrutiny, so that some relays have none. Otherwise all have one, if crews send urgent reports.
func (s *Sim) drawsUrgentReader(node int) bool {
	crewsCall := slices.ContainsFunc(s.scenario.Reports, func(r scenario.Reports) bool { return r.Urgent })
	if !s.options.Scrutiny {
		return crewsCall
	}
	return (crewsCall || s.options.UrgentEvery > 0) && (scenario.Draw(s.scenario.Seed, scenario.ForReaders)+uint64(node))%2 == 0
}

func (h *host) readUrgent() {
	h.urgentReader = new(urgentReader)
	h.sim.recorder.Order(record.Order{At: h.now, Node: h.number, Notice: record.Joined})
}

// read takes what the node has, and reports whether it asked.
func (r *urgentReader) read(h *host) bool {
	log := h.node.Ledger()
	if r.log != log {
		r.log, r.progress, r.retryAt = log, ledger.Progress{OnlyUrgent: true}, 0
	}
	news := log.UrgentNews() + log.Delivered()
	if news == r.news && log.Epoch() == r.epoch && h.now < r.retryAt {
		return false
	}
	r.news, r.epoch, r.retryAt = news, log.Epoch(), h.now+record.SampleEvery
	for r.takeTurn(h) {
	}
	return true
}

func (r *urgentReader) takeTurn(h *host) (more bool) {
	updates, err := r.log.ReadPastNumber(&r.progress, 0, r.cursor, readBatch)
	for _, u := range updates {
		r.cursor = u.Cursor
		h.acknowledger.noteRead(h, &u)
		h.sim.recorder.Order(record.Order{At: h.now, Node: h.number, Term: record.Term(u.Cursor.Term), Seq: u.Cursor.Seq, Hash: record.Hash(u.Body)})
	}
	if stranded, ok := errors.AsType[*ledger.StrandedError](err); ok && stranded.Resume != r.cursor {
		r.cursor = stranded.Resume
		h.sim.recorder.Order(record.Order{At: h.now, Node: h.number, Notice: record.Branched, Seq: r.cursor.Seq})
		return true
	}
	gap, isGap := errors.AsType[*ledger.GapError](err)
	if !isGap && err != nil {
		panic(fmt.Errorf("reading the urgent updates after %+v: %w", r.cursor, err))
	} else if isGap && !r.toldOfGap { // it wants them all, so it waits for a holder to come in reach
		r.toldOfGap = true
		h.record(record.ToldOfGap, err.Error())
	}
	if isGap && !h.waitsAtHoles() && gap.Resume.Seq > r.cursor.Seq {
		r.cursor = gap.Resume
		h.sim.recorder.Order(record.Order{At: h.now, Node: h.number, Notice: record.Skipped, Seq: r.cursor.Seq})
		return true
	}
	return len(updates) > 0 || r.progress.Paused
}

// skips fails a node whose packets or mark say that no urgent update ends where its disk shows one. It has those packets, by their terms' nonces.
type skips map[uint64][]uint64

func (s *skips) checkPacket(n uint64, p packet.Packet) {
	s.expectNone(p.Term.Nonce, n-min(n, p.Skip), n, "packet")
	if at, known := slices.BinarySearch((*s)[p.Term.Nonce], n); !known && p.EndsUrgent() {
		if *s == nil {
			*s = skips{}
		}
		(*s)[p.Term.Nonce] = slices.Insert((*s)[p.Term.Nonce], at, n)
	}
}

func (s *skips) checkMark(log *ledger.Ledger) {
	if len(*s) > 0 {
		from, to := log.Quiet()
		s.expectNone(log.Epoch(), from, to, "the mark at")
	}
}

func (s *skips) expectNone(term, from, to uint64, who string) {
	ends := (*s)[term]
	if at, _ := slices.BinarySearch(ends, from); at < len(ends) && ends[at] < to {
		panic(fmt.Errorf("%s %d skips an urgent update, which ends in packet %d", who, to, ends[at]))
	}
}
