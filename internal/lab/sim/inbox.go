package sim

import (
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
)

// inbox is the messages on their way to one node, by time and then sender, so that the order does not
// depend on which core posted first. It is short and filled nearly in order, so a sorted slice beats a heap.
type inbox struct {
	messages []air.Message
	head     int
	next     time.Duration // of the first message, or scenario.Never
}

func (b *inbox) push(m *air.Message) {
	if len(b.messages) == cap(b.messages) && b.head > len(b.messages)/2 {
		b.messages, b.head = b.messages[:copy(b.messages, b.messages[b.head:])], 0
	}
	b.messages = append(b.messages, air.Message{})
	i := len(b.messages) - 1
	for ; i > b.head; i-- {
		before := &b.messages[i-1]
		if before.At < m.At || before.At == m.At && before.From <= m.From {
			break
		}
		b.messages[i] = *before
	}
	b.messages[i] = *m
	b.next = min(b.next, m.At)
}

// nearEnd is the places that the next few pushes will use.
func (b *inbox) nearEnd() []air.Message {
	end := len(b.messages)
	return b.messages[max(end-usualArrivals, b.head):min(end+usualArrivals, cap(b.messages))]
}

func (b *inbox) pop(into *air.Message) {
	*into = b.messages[b.head]
	b.head++
	if b.head < len(b.messages) {
		b.next = b.messages[b.head].At
	} else {
		b.messages, b.head, b.next = b.messages[:0], 0, scenario.Never
	}
}

// frameSizes are the capacities of pooled frames. Stand-in frames are short, and so stay in the cache.
var frameSizes = [...]int{128, 320, radio.MaxFrame}

// mostSpareFrames bounds a pool that receives more frames than it sends.
const mostSpareFrames = 1 << 13

// framePool recycles the copies of frames in flight.
type framePool [len(frameSizes)][][]byte

func frameClass(size int) (class int) {
	for size > frameSizes[class] {
		class++
	}
	return class
}

func (p *framePool) copyOf(frame []byte) []byte {
	class := frameClass(len(frame))
	last := len(p[class]) - 1
	if last < 0 {
		return append(make([]byte, 0, frameSizes[class]), frame...)
	}
	spare := p[class][last]
	p[class] = p[class][:last]
	return append(spare[:0], frame...)
}

func (p *framePool) recycle(frame []byte) {
	if class := frameClass(cap(frame)); len(p[class]) < mostSpareFrames {
		p[class] = append(p[class], frame)
	}
}

// beacon is one node's, as others' scans see it.
type beacon struct {
	bytes  [radio.MaxBeacon]byte
	length uint8
	heard  bool
}

func (b *beacon) set(bytes []byte, heard bool) {
	b.length, b.heard = uint8(copy(b.bytes[:], bytes)), heard
}

func (b *beacon) get() ([]byte, bool) { return b.bytes[:b.length], b.heard }
