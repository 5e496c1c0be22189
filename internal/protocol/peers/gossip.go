package peers

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// A message is its kind, a number that grows with each, and a body, all in unsigned varints:
//
//	beat: root | life | count | island's size | depth | parent | branch's size | checksum | squeeze's branch | its steps | recovery | heir, if any
//	map:  for each node near the sender: id | hops from the sender | n | n × (peer | rate)
//	hears: for each of the fastest peers in the sender's reach, in order of id: id | expected rate
const (
	beatMessage = iota
	mapMessage
	hearsMessage
	messageKinds
)

// mostHeard is how many peers a hears message lists.
const mostHeard = 64

// neighbour is what has passed over a joined link.
type neighbour struct {
	newest    [messageKinds]uint64
	records   []record   // its map
	hasMap    bool       // it has been told this node's present map
	hears     []heldLink // the links that it could have, in order of peer
	toldHears []byte
	heir      name // whom to call if it lets this node go
	root      rank
	recovery  float64 // what its links could soon bring again, without this one
	branch    branch  // its size is 0 until the neighbour has told it
}

func appendNumbers(out []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		out = binary.AppendUvarint(out, n)
	}
	return out
}

// upTo reads a number, and cuts one that is too large down to the limit.
func upTo(in *wire.Reader, limit uint64) uint64 { return min(in.Uvarint(), limit) }

func readID(in *wire.Reader) site.ID { return site.ID(upTo(in, uint64(nobody-1))) }

func (c *Chooser) tell(s *slot, kind uint64, body []byte, urgency control.Urgency) {
	c.told++
	c.outbox.Tell(s.port, kind, append(appendNumbers(nil, kind, c.told), body...), urgency)
}

func (c *Chooser) tellBeat(s *slot, urgency control.Urgency) {
	b, p, q := c.island.beat, c.branch.place, c.squeezeFor(s)
	body := appendNumbers(nil, uint64(b.root), uint64(b.life), uint64(b.count), uint64(b.size),
		uint64(p.depth), uint64(p.parent+1), uint64(p.size), uint64(p.checksum), uint64(q.branch), uint64(q.steps), uint64(c.recovery(s)))
	if heir := c.heirFor(s); heir != nameless {
		body = appendNumbers(body, uint64(heir))
	}
	c.tell(s, beatMessage, body, urgency)
}

// spreadBeat passes on a new beat, or this node's new place. Only a change of root is worth a frame of its own.
func (c *Chooser) spreadBeat(now time.Duration, formerRoot rank) {
	urgency := control.Idle
	if c.island.root != formerRoot {
		urgency = control.Soon
		c.announce(now)
	}
	for _, s := range c.slots {
		if s.state == joined {
			c.tellBeat(s, urgency)
		}
	}
}

// Heard takes a neighbour's message. One that is malformed or overtaken changes nothing.
func (c *Chooser) Heard(now time.Duration, port control.Port, message []byte) {
	in := wire.NewReader(message)
	kind, number := in.Uvarint(), in.Uvarint()
	s := c.slotAt(port)
	if s == nil || kind >= messageKinds || number <= s.newest[kind] {
		return
	}
	switch kind {
	case beatMessage:
		c.heardBeat(now, s, &in)
	case mapMessage:
		if records := readRecords(&in); in.OK() {
			s.records, c.view.stale = records, true
		}
	case hearsMessage:
		if hears := readHeard(&in); in.OK() {
			s.hears = hears
		}
	}
	if in.OK() {
		s.newest[kind] = number
	}
}

func (c *Chooser) heardBeat(now time.Duration, s *slot, in *wire.Reader) {
	word, tablets := func() uint32 { return uint32(upTo(in, math.MaxUint32)) }, func() int { return int(upTo(in, mostTablets)) }
	b := beat{label{rank(upTo(in, uint64(2*notPost-1))), word()}, word(), tablets()}
	theirs := place{int(upTo(in, mostDepth)), site.ID(word()) - 1, tablets(), word(),
		squeeze{uint8(upTo(in, mostBranch)), uint8(upTo(in, math.MaxUint8))}}
	recovery, heir := in.Uvarint(), nameless
	if in.Len() > 0 {
		heir = name(upTo(in, math.MaxUint16))
	}
	if !in.OK() {
		return
	}
	s.root, s.recovery, s.heir = b.root, float64(recovery), heir
	s.branch.update(now, theirs)
	if root := c.island.root; c.island.hear(now, b) {
		c.climb(now)
		c.spreadBeat(now, root)
	}
}

func appendRecord(out []byte, r record) []byte {
	out = appendNumbers(out, uint64(r.id), uint64(r.hops), uint64(len(r.links)))
	return appendLinks(out, r.links)
}

func appendLinks(out []byte, links []heldLink) []byte {
	for _, l := range links {
		out = appendNumbers(out, uint64(l.peer), uint64(l.rate))
	}
	return out
}

func readRecords(in *wire.Reader) (records []record) {
	links := make([]heldLink, 0, in.Len()/2)
	for in.Len() > 0 {
		r, first := record{id: readID(in), hops: int(upTo(in, radius-1))}, len(links)
		for range upTo(in, control.MaxPorts) {
			links = append(links, readLink(in))
		}
		r.links = links[first:]
		records = append(records, r)
	}
	return records
}

func readLink(in *wire.Reader) heldLink {
	return heldLink{readID(in), uint32(upTo(in, math.MaxUint32))}
}

// encodeHeard is empty where it could lead to no trade.
func (c *Chooser) encodeHeard() []byte {
	if c.sparse() || c.backlog.ChannelFull {
		return nil
	}
	links := make([]heldLink, 0, len(c.crowd.peers))
	for i := range c.crowd.peers {
		links = append(links, heldLink{c.crowd.peers[i].id, uint32(c.crowd.peers[i].rate / rateUnit)})
	}
	if len(links) > mostHeard {
		slices.SortFunc(links, func(a, b heldLink) int { return cmp.Compare(b.rate, a.rate) })
		links = links[:mostHeard]
	}
	slices.SortFunc(links, func(a, b heldLink) int { return cmp.Compare(a.peer, b.peer) })
	return appendLinks(nil, links)
}

func readHeard(in *wire.Reader) (links []heldLink) {
	for in.Len() > 0 {
		links = append(links, readLink(in))
	}
	return links
}

// rateTo is what a neighbour expects of a link to a peer, or 0 if it did not list that one.
func rateTo(hears []heldLink, peer site.ID) float64 {
	if i, found := slices.BinarySearchFunc(hears, peer, func(l heldLink, id site.ID) int { return cmp.Compare(l.peer, id) }); found {
		return float64(hears[i].rate) * rateUnit
	}
	return 0
}
