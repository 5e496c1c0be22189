package baseline

import (
	"encoding/binary"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/wire"
)

// Rule is how a Pusher chooses.
type Rule int

const (
	// Oldest sends the oldest packet that the peer lacked when it last reported.
	Oldest Rule = iota
	// Random sends any one of those packets.
	Random
	// Plain is classic back-pressure. A new packet joins the queue of every other link, and a link sends
	// unless the peer's own queue is longer. Peers tell their queue's length and their prefix, but not
	// which later packets they hold.
	Plain
)

const (
	// mapWords is how many words of a bitmap fit in a report.
	mapWords = (schedule.MaxReport - 1 - 8) / 8
	// newsGap is the least time before a frame with only a report. It is short, to keep backlogs fresh.
	newsGap = 5 * time.Millisecond
)

// neighbour is what this node believes of a peer. The bitmaps are rings, from the word of its prefix on.
type neighbour struct {
	heard  bool
	life   byte
	prefix uint64
	holds  [reorder.Words]uint64
	flying [reorder.Words]uint64
	queue  int // Plain: the peer's longest
	told   int // Plain: this node's, as last reported
	news   bool
}

// Pusher is a schedule.Policy in which senders choose, and nobody asks.
type Pusher struct {
	schedule.Unmetered
	schedule.Config
	rule   Rule
	buffer *reorder.Buffer
	ports  []*neighbour // by port; nil where none has joined
}

// New returns a scheduler with no neighbours.
func New(config schedule.Config, rule Rule) *Pusher {
	return &Pusher{Config: config, rule: rule, buffer: reorder.New(config), ports: make([]*neighbour, len(config.View.Links))}
}

// Joined implements schedule.Policy.
func (p *Pusher) Joined(_ time.Duration, port control.Port) { p.ports[port] = &neighbour{news: true} }

// Left implements schedule.Policy.
func (p *Pusher) Left(_ time.Duration, port control.Port) { p.ports[port] = nil }

// Reset implements schedule.Policy.
func (p *Pusher) Reset(time.Duration) {
	p.buffer.Reset()
	p.announce()
}

func (p *Pusher) announce() {
	for _, n := range p.ports {
		if n != nil {
			n.news = true
		}
	}
}

// Step implements schedule.Policy.
func (p *Pusher) Step(now time.Duration) time.Duration {
	prefix := p.buffer.Prefix()
	if p.buffer.Sync(now); p.buffer.Prefix() != prefix {
		p.announce()
	}
	return control.Never
}

// Received implements schedule.Policy.
func (p *Pusher) Received(now time.Duration, port control.Port, data []byte) bool {
	number, packet, ok := reorder.ParseData(data)
	if !ok {
		return false
	}
	n := p.ports[port]
	n.mark(&n.holds, number, true)
	if !p.buffer.Add(now, number, packet) {
		return false
	}
	p.announce()
	return true
}

func (n *neighbour) mark(ring *[reorder.Words]uint64, number uint64, set bool) {
	if number/64-n.prefix/64 >= reorder.Words {
		return
	}
	word := &ring[number/64%reorder.Words]
	if *word &^= 1 << (number % 64); set {
		*word |= 1 << (number % 64)
	}
}

// Report implements schedule.Policy: the buffer's life and prefix, then a queue's length or a bitmap.
func (p *Pusher) Report(_ time.Duration, port control.Port, b []byte) []byte {
	n, prefix := p.ports[port], p.buffer.Prefix()
	n.news = false
	b = binary.AppendUvarint(append(b, p.buffer.Life()), prefix)
	if p.rule == Plain {
		n.told = p.onwardQueue(n)
		return binary.AppendUvarint(b, uint64(n.told))
	}
	for index := prefix / 64; index < prefix/64+mapWords && index*64 < p.buffer.Top(); index++ {
		b = binary.LittleEndian.AppendUint64(b, p.buffer.Word(index))
	}
	return b
}

// ReportGap implements schedule.Policy.
func (p *Pusher) ReportGap(port control.Port) time.Duration {
	if n := p.ports[port]; n.news || n.told > 0 && p.onwardQueue(n) < n.told {
		return newsGap
	}
	return control.Never
}

// Reported implements schedule.Policy.
func (p *Pusher) Reported(_ time.Duration, port control.Port, report []byte) {
	r := wire.NewReader(report)
	life, prefix := r.Byte(), r.Uvarint()
	if !r.OK() {
		return
	}
	n := p.ports[port]
	if life != n.life || prefix-n.prefix >= reorder.Window {
		*n = neighbour{life: life, prefix: prefix, told: n.told, news: n.news}
	}
	for index := n.prefix / 64; index < prefix/64; index++ {
		n.holds[index%reorder.Words], n.flying[index%reorder.Words] = 0, 0
	}
	if n.heard, n.prefix = true, prefix; p.rule == Plain {
		n.queue = int(min(r.Uvarint(), reorder.Window))
		return
	}
	for index := prefix / 64; index < prefix/64+mapWords && r.Len() >= 8; index++ {
		n.holds[index%reorder.Words] |= binary.LittleEndian.Uint64(r.Bytes(8))
	}
}

// Settled implements schedule.Policy.
func (p *Pusher) Settled(_ time.Duration, port control.Port, tag uint64, fate link.Fate) {
	n := p.ports[port]
	n.mark(&n.flying, tag-1, false)
	if fate != link.Lost {
		n.mark(&n.holds, tag-1, true)
	}
}
