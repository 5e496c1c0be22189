package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// reader is an application that keeps its own cursor across its node's restarts.
type reader struct {
	cursor  Cursor
	got     []Update
	notices int
	paused  bool
}

func (r *reader) follow(t testing.TB, l *Ledger) {
	if r.paused {
		return
	}
	updates, err := l.Read(r.cursor, 50, nil)
	if stranded, ok := errors.AsType[*StrandedError](err); ok {
		r.cursor, r.got = stranded.Resume, r.got[:stranded.Resume.Seq]
		r.notices++
		return
	}
	must(t, err)
	for _, u := range updates {
		if u.Cursor.Seq != r.cursor.Seq+1 {
			t.Fatalf("update %d follows %d", u.Cursor.Seq, r.cursor.Seq)
		}
		r.cursor, r.got = u.Cursor, append(r.got, u)
	}
}

// standsAt reports that the last update which the node's reader holds is that one, and that the node would serve it the next.
func (n *node) standsAt(last Cursor) bool {
	r := &n.reader
	return r.cursor.Seq == last.Seq && r.got[len(r.got)-1].Cursor == last && !n.ledger.Outruns(r.cursor)
}

// publisher offers its updates in order, several at once, until each is accepted.
type publisher struct {
	mesh     *mesh
	id       PublisherID
	post     int
	size     func(counter uint64) int
	wordy    bool // its updates shrink, as text does
	text     bool // its updates shrink
	urgent   bool
	total    uint64
	window   uint64
	next     uint64
	accepted map[uint64]Cursor
	pending  map[uint64]*Ledger
	// onAccept, if set, hears of each acceptance.
	onAccept func(counter uint64, outcome Outcome)
}

func (m *mesh) publisher(name byte) *publisher {
	p := &publisher{mesh: m, id: PublisherID{name}, next: 1, window: 40, accepted: map[uint64]Cursor{}, pending: map[uint64]*Ledger{}}
	p.size = func(uint64) int { return m.capacity }
	m.after(hop, p.tick)
	return p
}

// body starts with its publisher and counter, and goes on with bytes that follow from them.
func (p *publisher) body(counter uint64) []byte {
	body := make([]byte, max(5, p.size(counter)))
	_, _ = rand.NewChaCha8([32]byte{p.id[0], byte(counter), byte(counter >> 8)}).Read(body)
	for i := 0; p.wordy && i < len(body); i++ {
		if i%20 > 0 {
			body[i] = 'a' + byte(i%20)
		}
	}
	for i := 0; p.text && i < len(body); i++ {
		if body[i] = '0' + body[i]%10; i%40 < 32 {
			body[i] = "the water level at this gauge is"[i%40]
		}
	}
	body[0] = p.id[0]
	binary.BigEndian.PutUint32(body[1:], uint32(counter))
	return body
}

func (p *publisher) tick() {
	m, n := p.mesh, p.mesh.nodes[p.post]
	m.after(2*hop, p.tick)
	for ; p.accepted[p.next] != (Cursor{}); p.next++ {
	}
	for counter := p.next; n.ledger != nil && counter <= p.total && counter < p.next+p.window; counter++ {
		if p.pending[counter] == n.ledger || p.accepted[counter] != (Cursor{}) {
			continue
		}
		p.pending[counter] = n.ledger
		n.ledger.Offer(m.now, Offer{Publisher: p.id, Counter: counter, Body: p.body(counter), Streamed: p.window > 1, Urgent: p.urgent, Resumes: counter == p.next, Done: func(_ time.Duration, outcome Outcome) {
			delete(p.pending, counter)
			if outcome.Verdict == Accepted {
				p.accepted[counter] = outcome.Cursor
				if p.onAccept != nil {
					p.onAccept(counter, outcome)
				}
			}
		}})
		n.step()
		if p.pending[counter] == nil && p.accepted[counter] == (Cursor{}) {
			return
		}
	}
}

// publish offers that many more updates, and waits until all are accepted.
func (p *publisher) publish(count uint64) {
	p.mesh.t.Helper()
	p.total += count
	p.mesh.await("acceptance", 2*time.Minute, func() bool { return len(p.accepted) == int(p.total) })
}

// offer makes one offer and waits for its outcome.
func (m *mesh) offer(id int, publisher byte, counter uint64, body []byte) Outcome {
	m.t.Helper()
	var outcome *Outcome
	m.nodes[id].ledger.Offer(m.now, Offer{Publisher: PublisherID{publisher}, Counter: counter, Body: body, Done: func(_ time.Duration, o Outcome) {
		if outcome != nil {
			m.t.Fatal("an offer was answered twice")
		}
		outcome = &o
	}})
	m.nodes[id].step()
	m.await("outcome", time.Minute, func() bool { return outcome != nil })
	return *outcome
}

// settle waits until every running node has read every update of these publishers, and checks that
// all have read the same: each update once, whole, and unless a branch was stranded, in its
// publisher's order and under the number that it was accepted with.
func (m *mesh) settle(publishers ...*publisher) (recovered int) {
	m.t.Helper()
	total, byName := 0, map[byte]*publisher{}
	for _, p := range publishers {
		p.publish(0)
		total, byName[p.id[0]] = total+int(p.total), p
	}
	var stream []Update
	m.await("agreement", 2*time.Minute, func() bool {
		stream = nil
		for _, n := range m.nodes {
			if n.ledger == nil || n.reader.paused {
				continue
			}
			if len(n.reader.got) < total || stream != nil && total > 0 && !n.standsAt(stream[len(stream)-1].Cursor) || n.awaitsRescue() {
				return false
			}
			stream = n.reader.got
		}
		return true
	})
	for _, n := range m.nodes {
		for i, u := range n.reader.got {
			if n.ledger != nil && (u.Cursor != stream[i].Cursor || !bytes.Equal(u.Body, stream[i].Body)) {
				m.t.Fatalf("node %d differs at update %d", n.id, i+1)
			}
		}
	}
	branched := m.told[message.KindClaim] > 0
	seen, last := map[string]bool{}, map[byte]uint64{}
	for _, u := range stream {
		p, counter := byName[u.Body[0]], uint64(binary.BigEndian.Uint32(u.Body[1:]))
		if p == nil || !bytes.Equal(u.Body, p.body(counter)) || seen[string(u.Body[:5])] {
			m.t.Fatalf("update %d (counter %d) was never published, or came before", u.Cursor.Seq, counter)
		}
		if !branched && (counter != last[p.id[0]]+1 || p.accepted[counter] != u.Cursor) {
			m.t.Fatalf("counter %d came after %d as %v, and was accepted as %v", counter, last[p.id[0]], u.Cursor, p.accepted[counter])
		}
		seen[string(u.Body[:5])], last[p.id[0]] = true, counter
		if u.Recovered {
			recovered++
		}
	}
	return recovered
}

// durableAt lists the nodes whose disks would keep the end of an update through a power loss.
func (m *mesh) durableAt(cursor Cursor, packets uint64) (ids []int) {
	for _, n := range m.nodes {
		disk, err := store.OpenReader(n.disk.Synced())
		for i := packets; err == nil && i > 0; i-- {
			p, err := packet.Parse(disk.Read(i-1, nil))
			if err == nil && p.Before < cursor.Seq {
				if p.Term == cursor.Term && p.Through() >= cursor.Seq {
					ids = append(ids, n.id)
				}
				break
			}
		}
	}
	return ids
}

// Meshes, as their linked pairs.
// awaitsRescue reports a stranded branch, unless all that is left of it follows a hole within one block. No
// signature can verify that, so it rightly stays until another holder brings the rest.
func (n *node) awaitsRescue() bool {
	l := n.ledger
	if stranded := l.shelf.Unsettled() > 0; !stranded || l.Leads() {
		return stranded
	}
	return slices.ContainsFunc(l.shelf.Held(), func(run stretch.Stretch) bool {
		start, shared := packet.BlockStart(run.From), l.reachIn(l.term, run.Branch, run.To)
		remnant := run.From > max(start, shared) && run.To <= start+packet.BlockSize
		return shared < run.To && !remnant && !l.shelf.Claims.Settled.Covers(run)
	})
}

var (
	triangle = [][2]int{{0, 1}, {0, 2}, {1, 2}}
	chain    = [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}
	// twoCamps is two triangles, joined by two links.
	twoCamps = [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 4}, {3, 4}, {3, 5}, {4, 5}}
)
