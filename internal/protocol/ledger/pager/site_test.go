package pager

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fold"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// site is a post with no mesh, whose every packet is marked at once.
type site struct {
	unmarkedFrom int             // or 0
	early        bool            // the post is of an earlier release, which marks nothing as superseded
	postLacks    map[uint64]bool // from its next start

	*testing.T
	terms   lineage.Tree
	log     [][]byte
	ends    [][]packet.Record // for each packet, with their places as their origins
	updates uint64
	now     time.Duration
	wall    time.Time

	post         *node
	pager        *Pager
	packer       *packet.Packer
	waitingSince time.Duration
	urgent       bool
}

func newSite(t *testing.T) *site {
	s := &site{T: t, wall: time.UnixMilli(1_900_000_000_000), waitingSince: control.Never}
	s.open(0)
	return s
}

// open has a new post begin a term after so many packets.
func (s *site) open(first int) {
	s.log, s.ends, s.updates = s.log[:first], s.ends[:first], 0
	for _, ends := range s.ends {
		s.updates += uint64(len(ends))
	}
	parent := s.terms.Newest().ID()
	for t := range s.terms.Newest().Line {
		if parent = t.Term; t.First <= uint64(first) {
			break
		}
	}
	term := packet.Term{Count: s.terms.Newest().ID().Count + 1, Nonce: 7}
	s.terms.Add(message.Opening{Term: term, Parent: parent, First: uint64(first), Before: s.updates})
	s.post, s.packer = s.newNode(), packet.NewPacker(packet.Capacity, term)
	s.post.lost = s.postLacks
	s.pager = New(Config{Keeper: s.post.keeper, Queue: s, First: uint64(first), NoCompression: true, WallClock: func() time.Time { return s.wall }})
	s.pass(0)
}

func (s *site) Since() time.Duration { return s.waitingSince }
func (s *site) HasUrgent() bool      { return s.urgent }

func (s *site) pass(span time.Duration) {
	s.now, s.wall = s.now+span, s.wall.Add(span)
	for s.pager.Review(s.now) == s.now+time.Millisecond && s.post.keeper.Advance(nil) {
	}
}

// next makes a packet. Unless it is a page's, fill puts in what it likes and returns the updates that end.
func (s *site) next(fill func() []packet.Record) {
	n := uint64(len(s.log))
	var ends []packet.Record
	raw := s.pager.Packet(s.now, s.packer, n, s.updates, 100)
	if raw == nil {
		s.packer.Start(n, s.updates)
		ends = fill()
		raw = s.packer.Append(nil)
	}
	for i, r := range ends {
		if s.updates++; !r.Recovered {
			ends[i].Origin, ends[i].Time = packet.Origin{Term: s.terms.Newest().Term, Seq: s.updates}, s.wall
		}
		s.pager.Ended(n, r)
	}
	if packet.SetTime(raw, s.wall); s.early {
		raw[0] = 10<<4 | raw[0]&0xf
		raw[1+1+8+6] &^= 1 << 6 // after the term and the time: that release knew nothing of skipping to ends
	}
	s.log, s.ends = append(s.log, raw), append(s.ends, ends)
	s.pass(10 * time.Millisecond)
}

func (s *site) add(r packet.Record) {
	for packed, whole := 0, false; !whole; {
		s.next(func() []packet.Record {
			var taken int
			if taken, whole = s.packer.Add(r, packed, false); whole {
				return []packet.Record{r}
			}
			packed += taken
			return nil
		})
	}
}

func (s *site) publish(label packet.Label, size int) {
	r, _ := packet.Record{Counter: s.updates + 1, Body: fmt.Appendf(nil, "%*d", size, s.now)}.WithLabel(label)
	s.add(r)
}

// idle makes only the packets that the pager wants.
func (s *site) idle(span time.Duration) {
	for end := s.now + span; s.now < end; s.pass(10 * time.Millisecond) {
		if s.pager.Wanted() {
			s.next(func() []packet.Record { return nil })
		}
	}
}

func (s *site) pagePackets(from int) (count int) {
	for _, raw := range s.log[from:] {
		if p, _ := packet.Parse(raw); p.Page {
			count++
		}
	}
	return count
}

func (s *site) hasLater(late packet.Record) bool {
	label, _, _ := late.CutLabel()
	return slices.ContainsFunc(s.ends, func(ends []packet.Record) bool {
		return slices.ContainsFunc(ends, func(r packet.Record) bool {
			other, _, _ := r.CutLabel()
			return other.Subject == label.Subject && isBefore(late.Origin, r.Origin)
		})
	})
}

func isBefore(a, b packet.Origin) bool {
	return cmp.Or(a.Term.Compare(b.Term), cmp.Compare(a.Seq, b.Seq)) < 0
}

// fold keeps every removal, as a table does not.
func (s *site) fold() map[string]string {
	places, values, deadlines := map[string]packet.Origin{}, map[string]string{}, map[string]time.Time{}
	for n, ends := range s.ends {
		for _, r := range ends {
			label, body, _ := r.CutLabel()
			subject, held := label.Subject, places[label.Subject]
			if subject == "" || isBefore(r.Origin, held) {
				continue
			}
			if places[subject], values[subject] = r.Origin, string(body); label.Removes {
				delete(values, subject)
			}
			if delete(deadlines, subject); label.Expires > 0 {
				deadlines[subject] = r.Time.Add(label.Expires)
			}
		}
		p, _ := packet.Parse(s.log[n])
		for subject, deadline := range deadlines {
			if !deadline.After(p.Time()) {
				delete(values, subject)
				delete(deadlines, subject)
			}
		}
	}
	return values
}

// node is a fold.History. Unless it is the post, it has only the packets that it has asked for.
type node struct {
	*site
	keeper    *fold.Keeper
	bodies    packet.Reader
	got, lost map[uint64]bool
	watch     fold.Watch
	values    map[string]string
	ever      map[string]bool // the subjects that it has been given
	resets    int
	reads     int // of pages' packets
}

func (s *site) newNode() *node {
	n := &node{site: s, got: map[uint64]bool{}, ever: map[string]bool{}, values: map[string]string{}}
	n.keeper = fold.New(n)
	return n
}

func (n *node) Term() *lineage.Term     { return n.terms.Newest() }
func (n *node) Marked() uint64          { return uint64(cmp.Or(n.unmarkedFrom, len(n.log))) }
func (n *node) Leads() bool             { return n.post == n }
func (n *node) Fork(packet.Term) uint64 { return 0 }
func (n *node) Bodies() *packet.Reader  { return &n.bodies }
func (n *node) GoLive()                 {}
func (n *node) Await(at uint64) bool    { return n.Seek(at) }
func (n *node) Has(at uint64) bool      { return (n.Leads() || n.got[at]) && !n.lost[at] }

func (n *node) NextHeld(at uint64) (uint64, bool) {
	for at < n.Marked() && !n.Has(at) {
		at++
	}
	return at, at < n.Marked()
}

func (n *node) Rates() (intake, stream float64) { return 0, 0 }

func (n *node) Seek(at uint64) bool {
	n.got[at] = true
	return n.lost[at]
}

func (n *node) Packet(at uint64) []byte {
	if !n.Has(at) {
		return nil
	}
	if p, _ := packet.Parse(n.log[at]); p.Page {
		n.reads++
	}
	return n.log[at]
}

// read watches until the node is exact at the end of the log, and reports whether it is then partial.
func (n *node) read() (partial bool) {
	n.Helper()
	for range 100_000 {
		n.keeper.Advance(nil)
		if err := n.keeper.Check(); err != nil {
			n.Fatal(err)
		}
		news := n.keeper.Tell(&n.watch, n.Marked())
		if news.Reset {
			n.resets++
			clear(n.values)
		}
		if news.Changes != nil {
			for subject, e := range news.Changes {
				if delete(n.values, subject); e != "" {
					_, body, _ := e.Record().CutLabel()
					n.values[subject], n.ever[subject] = string(body), true
				}
			}
		}
		if news.Exact {
			return news.Partial
		}
	}
	n.Fatalf("it is stuck at packet %d of %d", n.keeper.At, len(n.log))
	return false
}

func (n *node) expectFold() {
	n.Helper()
	if partial, want := n.read(), n.fold(); partial || !maps.Equal(n.values, want) {
		n.Fatalf("after %d packets it has %d values (partial: %t), and the fold has %d", len(n.log), len(n.values), partial, len(want))
	}
}
