package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/files"
	"tidecast/internal/protocol/ledger"
)

// putter is `tidecast file put` for one of the scenario's files. It begins again whenever its post is another process.
type putter struct {
	entry    int
	attempts uint64
	done     bool
	offered  map[uint64]bool // by this attempt

	*ledger.Ledger // of the attempt's post
	host           *host
	put            *files.Put
	source         io.Reader // nil at its end
	sum            hash.Hash
}

func newPutters(s *scenario.Scenario) (all []putter) {
	for entry := range s.Files {
		all = append(all, putter{entry: entry})
	}
	return all
}

// putFiles runs as part of the post's host, and returns when it is next due.
func (h *host) putFiles() time.Duration {
	due := scenario.Never
	for i := range h.sim.putters {
		switch p := &h.sim.putters[i]; {
		case p.done:
		case h.now < h.sim.scenario.Files[i].At:
			due = min(due, h.sim.scenario.Files[i].At)
		case h.now < h.sim.scenario.Duration:
			due = min(due, p.step(h))
		case p.Ledger == h.node.Ledger():
			p.done = true
			p.Withdraw(h.clock(), p.put.ID)
		}
	}
	return due
}

func (p *putter) step(h *host) time.Duration {
	if p.Ledger != h.node.Ledger() || p.put.Done {
		if !h.node.Ledger().Leads() {
			return h.now + rerunPause
		}
		p.begin(h)
	}
	for p.source != nil && p.put.HasRoom() {
		body := make([]byte, files.PartSize)
		if n, _ := io.ReadFull(p.source, body); n > 0 { // it fails only at its end
			p.put.Add(files.NewPart(body[:n]))
		} else {
			p.source = nil
			p.put.End(p.sum.Sum(nil))
		}
	}
	return max(min(h.whenClockShows(p.put.Step(h.clock(), p)), h.now+rerunPause), h.now+turnaround)
}

func (p *putter) begin(h *host) {
	p.attempts++
	put := &files.Put{Name: h.sim.scenario.Files[p.entry].Name, ID: ledger.PublisherID{5}, Key: strconv.Itoa(p.entry), New: p.attempts == 1}
	binary.BigEndian.PutUint64(put.ID[8:], uint64(p.entry)<<32|p.attempts)
	put.Answered = func() {
		if o := put.Outcome; put.Done && o.Verdict == ledger.Accepted {
			h.sim.recorder.File(record.File{At: h.now, Node: h.number, Entry: p.entry, Step: record.FileAccepted, Term: record.Term(o.Cursor.Term), Seq: o.Cursor.Seq})
			if h.sim.publisher.post == h {
				p.done = true
			}
		}
	}
	p.Ledger, p.host, p.put, p.sum, p.offered = h.node.Ledger(), h, put, sha256.New(), map[uint64]bool{}
	p.source = io.TeeReader(h.sim.scenario.FileContent(p.entry), p.sum)
}

// Offer records what the post is offered.
func (p *putter) Offer(now time.Duration, offer ledger.Offer) {
	row := record.File{At: p.host.now, Node: p.host.number, Entry: p.entry, Step: record.FileManifest, Bytes: len(offer.Body), Hash: record.Hash(offer.Body)}
	if offer.Bulk {
		row.Step = record.FilePart
	}
	if !p.offered[row.Hash] {
		p.offered[row.Hash] = true
		p.host.sim.recorder.File(row)
	}
	p.Ledger.Offer(now, offer)
}

// getter reads to its end each version of a file that its node's reader of the state hears of.
type getter struct {
	reading  []*download
	searches files.Searches
}

type download struct {
	*files.Reader
	row record.File
	sum *xxhash.Digest
}

func (d *download) note(h *host, step record.FileStep) {
	d.row.At, d.row.Step, d.row.Hash = h.now, step, d.sum.Sum64()
	h.sim.recorder.File(d.row)
}

func (g *getter) hear(h *host, value ledger.Update) {
	if !strings.HasPrefix(value.Label.Subject, files.Prefix) || value.Label.Removes {
		return
	}
	reader, err := files.NewReader(value, &g.searches)
	if err != nil {
		panic(err)
	}
	d := &download{reader, record.File{Node: h.number, Term: record.Term(value.Cursor.Term), Seq: value.Cursor.Seq}, xxhash.New()}
	d.note(h, record.FileBegun)
	g.reading = append(g.reading, d)
}

func (g *getter) read(h *host) {
	g.reading = slices.DeleteFunc(g.reading, func(d *download) bool { return d.read(h) })
}

func (d *download) read(h *host) (ended bool) {
	for int64(d.row.Bytes) < d.Size {
		more, err := d.From(h.node.Ledger(), int64(d.row.Bytes))
		switch {
		case errors.Is(err, files.ErrStranded):
			d.note(h, record.FileDropped)
			return true
		case errors.As(err, new(*ledger.GapError)):
			if d.row.Step != record.FileLost {
				h.record(record.ToldOfGap, err.Error())
				d.note(h, record.FileLost)
			}
			return !h.waitsAtHoles() // a holder may come in reach
		case err != nil:
			panic(fmt.Errorf("reading the file at number %d: %w", d.row.Seq, err))
		case more == nil && !d.Paused:
			return false
		}
		_, _ = d.sum.Write(more) // never fails
		d.row.Bytes += len(more)
	}
	d.note(h, record.FileGot)
	return true
}
