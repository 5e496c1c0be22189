package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

const (
	// statePoll is how often a reader of the state asks while it is behind, as a real node's does.
	statePoll = 100 * time.Millisecond
	// stateGap is the least time between the exact states that one reader records.
	stateGap = 500 * time.Millisecond
	// askGap is the time between the runs of a program that takes one exact state.
	askGap = 5 * time.Second
)

// stateReader is an application that watches every subject.
type stateReader struct {
	files   getter
	retryAt time.Duration // at first, when it joins
	joined  bool
	// wholeAt is when it was first told that.
	wholeAt  time.Duration
	recorded record.State

	// These last as long as its connection, which is to that ledger.
	log  *ledger.Ledger
	news uint64
	// asked takes only exact states, as `tidecast state` does. It is used while the node is cut off and watched is not exact.
	watched, asked stateView
	askedAt        time.Duration
}

type stateView struct {
	watch  core.TableWatch
	values map[string]uint64 // each one's record.ValueHash
	sum    uint64
	exact  bool
	// unjudged has the record.ValueName of each value that is so marked.
	unjudged map[string]string
	// The node had delivered known updates when the reader first asked, which was in that epoch.
	epoch, known uint64
}

// ReadState starts an application at a node which watches every subject.
func (s *Sim) ReadState(node int) {
	s.hosts[node].stateReader = new(stateReader)
	s.hosts[node].stir()
}

// drawStateReader gives one to about every other node of a small site, and to a few of a large one. Half of them join late, and so need pages.
func (s *Sim) drawStateReader(node int) *stateReader {
	const few = 8
	draw := func(key uint64) uint64 { return scenario.Draw(s.scenario.Seed, scenario.ForReaders, uint64(node), key) }
	fromCrews := slices.ContainsFunc(s.scenario.Reports, func(r scenario.Reports) bool { return r.Subject != "" })
	if !s.scenario.LoadHasSubjects() && !fromCrews && len(s.scenario.Files) == 0 || draw(0)%uint64(max(2, s.scenario.Nodes/few)) != 0 {
		return nil
	}
	return &stateReader{retryAt: time.Duration(draw(1) % 2 * (draw(2) % uint64(s.scenario.Duration+1)))}
}

// read takes what the node has, and reports whether it asked.
func (r *stateReader) read(h *host) bool {
	log := h.node.Ledger()
	news := log.UrgentNews() + log.Delivered() + log.MarkedPackets() + log.Epoch()
	if h.now < r.retryAt && (!r.joined || news == r.news && log == r.log) {
		return false
	}
	if !r.joined {
		h.sim.recorder.State(record.State{At: h.now, Node: h.number, Joined: true})
	}
	if r.joined, r.news, r.retryAt = true, news, h.now+statePoll; r.log != log {
		r.log, r.watched, r.asked = log, stateView{}, stateView{}
	}
	r.asked.watch.OnlyExact = true
	for r.takeTurn(h, &r.watched) {
	}
	for r.watched.watch.Stalled && !r.watched.exact && r.takeTurn(h, &r.asked) {
	}
	if r.asked.exact && h.now >= r.askedAt+askGap {
		r.asked, r.askedAt = stateView{}, h.now
	}
	r.files.read(h)
	return true
}

func (r *stateReader) takeTurn(h *host, v *stateView) (more bool) {
	news := h.node.ReadTable(h.clock(), &v.watch, nil)
	if v.values == nil {
		v.epoch, v.known = h.node.Ledger().Epoch(), h.node.Ledger().Delivered()
	}
	if v.exact = news.Exact; news.Reset || v.values == nil {
		v.values, v.unjudged, v.sum = map[string]uint64{}, map[string]string{}, 0
	}
	v.checkExact(h.node.Ledger(), &news)
	for u := range news.Updates() {
		r.files.hear(h, u)
		subject := u.Label.Subject
		v.sum -= v.values[subject]
		delete(v.unjudged, subject)
		if delete(v.values, subject); !u.Label.Removes {
			v.values[subject] = record.ValueHash(subject, u.Cursor.Seq, record.Hash(u.Body))
			if v.sum += v.values[subject]; u.Unjudged {
				v.unjudged[subject] = record.ValueName(v.values[subject])
			}
		}
	}
	if news.Whole && r.wholeAt == 0 {
		r.wholeAt = h.now
	}
	state := record.State{
		At: r.recorded.At, Node: h.number, Term: record.Term(news.Cursor.Term), Seq: news.Cursor.Seq, Time: uint64(max(news.Time.UnixMilli(), 0)),
		Partial: news.Partial, Values: len(v.values), Sum: v.sum, Unjudged: strings.Join(slices.Sorted(maps.Values(v.unjudged)), ""),
	}
	if news.Exact && state != r.recorded && (h.now >= state.At+stateGap || h.now >= h.sim.scenario.Duration) {
		r.recorded = state
		r.recorded.At = h.now
		h.sim.recorder.State(r.recorded)
	}
	return news.Paused
}

func (v *stateView) checkExact(log *ledger.Ledger, news *ledger.TableNews) {
	if news.Exact && !news.Partial && log.Epoch() == v.epoch && news.Through < min(v.known, log.Delivered()) {
		panic(fmt.Errorf("its state is exact at number %d, though it had %d when the reader came", news.Through, v.known))
	}
}

// noteStamp records the time of an update that expires, as a reader of everything got it.
func (h *host) noteStamp(u *ledger.Update) {
	if place := u.Cursor; u.Label.Expires > 0 {
		if u.Recovered {
			place = u.Origin
		}
		h.sim.recorder.Stamp(record.Stamp{Term: record.Term(place.Term), Seq: place.Seq, Time: uint64(u.Time.UnixMilli())})
	}
}

// checkPage fails a post whose disk shows a page that takes a number, starts within a block, or holds what is not earlier in its history.
// p is packet n, and before is the one before it.
func (w *witness) checkPage(n uint64, p packet.Packet, before []byte) {
	last, err := packet.Parse(before)
	switch {
	case err != nil || last.Term != p.Term:
	case p.Page && !last.Page && n != packet.BlockStart(n):
		panic(fmt.Errorf("a page starts at packet %d, within a block", n))
	case last.Page && p.Before != last.Before:
		panic(fmt.Errorf("packet %d is a page's, and has taken an update's number", n-1))
	case last.Page && !p.Page:
		start := packet.BlockStart(n - 1)
		page, _ := w.bodies.Page(w.synced, start)
		later := func(e packet.Entry) bool { return e.Seq > p.Before || !e.Recovered && e.Origin.Seq > p.Before }
		if page.Through > start || slices.ContainsFunc(page.Entries, later) {
			panic(fmt.Errorf("the page at packet %d holds what comes after it", start))
		}
	}
}
