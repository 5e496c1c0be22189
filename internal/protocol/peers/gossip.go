package peers

import (
	"encoding/binary"
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// A message is its kind, a number that grows with each, and a body, all in unsigned varints:
//
//	beat: root | life | count | island's size | depth | parent | branch's size | checksum | squeeze's branch | its steps | recovery
//	map:  for each node near the sender: id and added fields | hops from the sender | n | n × (peer | rate)
//
// huddle_wire.go has the other three.
const (
	beatMessage = iota
	mapMessage
	callMessage
	answerMessage
	planMessage
	messageKinds
)

// neighbour is what has passed over a joined link.
type neighbour struct {
	newest   [messageKinds]uint64
	records  []record // its map
	hasMap   bool     // it has been told this node's present map
	called   bool     // it has been sent a call to a huddle
	huddles  bool     // it has taken part in one
	root     rank
	recovery float64 // what its links could soon bring again, without this one
	branch   branch  // its size is 0 until the neighbour has told it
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
	c.tellUnder(kind, s, kind, body, urgency)
}

func (c *Chooser) tellUnder(key uint64, s *slot, kind uint64, body []byte, urgency control.Urgency) {
	c.told++
	c.outbox.Tell(s.port, key, append(appendNumbers(nil, kind, c.told), body...), urgency)
}

func (c *Chooser) tellBeat(s *slot, urgency control.Urgency) {
	b, p, q := c.island.beat, c.branch.place, c.squeezeFor(s)
	c.tell(s, beatMessage, appendNumbers(nil, uint64(b.root), uint64(b.life), uint64(b.count), uint64(b.size),
		uint64(p.depth), uint64(p.parent+1), uint64(p.size), uint64(p.checksum), uint64(q.branch), uint64(q.steps), uint64(c.recovery(s))), urgency)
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
	kind, _ := in.Head()
	s, number := c.slotAt(port), in.Uvarint()
	if s == nil || kind >= messageKinds || number <= s.newest[kind] {
		return
	}
	s.huddles = s.huddles || kind >= callMessage
	switch kind {
	case beatMessage:
		c.heardBeat(now, s, &in)
	case mapMessage:
		if records := readRecords(&in); in.OK() {
			s.records, c.view.stale = records, true
		}
	case callMessage:
		if call := readCall(&in); in.OK() {
			c.heardCall(now, port, call)
		}
	case answerMessage:
		if answer := readAnswer(&in); in.OK() {
			c.heardAnswer(now, answer)
		}
		return // each is another member's, so none overtakes another
	case planMessage:
		if plan := readPlan(&in); in.OK() {
			c.heardPlan(now, port, plan)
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
	recovery := in.Uvarint()
	if !in.OK() {
		return
	}
	s.root, s.recovery = b.root, float64(recovery)
	s.branch.update(now, theirs)
	if root := c.island.root; c.island.hear(now, b) {
		c.climb(now)
		c.spreadBeat(now, root)
	}
}

func appendRecord(out []byte, r record) []byte {
	return appendLinks(appendNumbers(wire.AppendID(out, r.id, r.added), uint64(r.hops)), r.links)
}

func appendLinks(out []byte, links []heldLink) []byte {
	out = appendNumbers(out, uint64(len(links)))
	for _, l := range links {
		out = appendNumbers(out, uint64(l.peer), uint64(l.rate))
	}
	return out
}

func readRecords(in *wire.Reader) (records []record) {
	links := make([]heldLink, 0, in.Len()/2)
	for in.Len() > 0 {
		id, added := in.ID()
		r, first := record{id: id, added: added, hops: int(upTo(in, radius-1))}, len(links)
		links = readLinks(in, links, control.MaxPorts)
		r.links = links[first:]
		records = append(records, r)
	}
	return records
}

func readLinks(in *wire.Reader, links []heldLink, most uint64) []heldLink {
	for range upTo(in, most) {
		links = append(links, heldLink{readID(in), uint32(upTo(in, math.MaxUint32))})
	}
	return links
}
