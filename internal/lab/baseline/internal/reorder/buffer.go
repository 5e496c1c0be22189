// Package reorder is what the uncoded schedulers share: plain packets on the wire, and a buffer that
// holds early ones until the store can take them in order.
package reorder

import (
	"encoding/binary"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/wire"
)

// Window is how many packets from the prefix on a Buffer takes.
const Window = 2048

// Words is the length of a ring of bitmap words that covers a Window wherever it starts.
const Words = Window/64 + 1

// Buffer is a node's store, and the packets that came ahead of its prefix.
type Buffer struct {
	store       schedule.Store
	maxPacket   int
	prefix, top uint64
	life        byte
	early       map[uint64][]byte
	held        [Words]uint64 // the keys of early
	spare       [][]byte
}

// New returns a buffer at the store's prefix.
func New(config schedule.Config) *Buffer {
	b := &Buffer{store: config.Store, maxPacket: config.MaxPacket, early: map[uint64][]byte{}}
	b.Reset()
	return b
}

// Reset drops the early packets.
func (b *Buffer) Reset() {
	clear(b.early)
	b.held, b.prefix = [Words]uint64{}, b.store.Missing(0)
	b.top = b.prefix
	b.life++
}

// Life changes whenever the buffer has let go of packets that it had.
func (b *Buffer) Life() byte { return b.life }

// Prefix is the first packet that is missing.
func (b *Buffer) Prefix() uint64 { return b.prefix }

// Top is one past the newest packet held.
func (b *Buffer) Top() uint64 { return b.top }

// Word has bit i set if packet 64*index+i is held.
func (b *Buffer) Word(index uint64) uint64 {
	word := FirstBits(Beyond(b.prefix, index*64))
	if index-b.prefix/64 < Words {
		word |= b.held[index%Words]
	}
	return word
}

// Has reports whether a packet is held.
func (b *Buffer) Has(n uint64) bool { return b.Word(n/64)>>(n%64)&1 != 0 }

// Add takes a packet, and reports whether it is new and within the window.
func (b *Buffer) Add(now time.Duration, n uint64, packet []byte) bool {
	if n-b.prefix >= Window || b.Has(n) || len(packet) > b.maxPacket {
		return false
	}
	var room []byte
	if last := len(b.spare) - 1; last >= 0 {
		room, b.spare = b.spare[last], b.spare[:last]
	}
	b.early[n] = append(room, packet...)
	b.held[n/64%Words] |= 1 << (n % 64)
	b.top = max(b.top, n+1)
	b.Sync(now)
	return true
}

// Sync hands the store what it can take, and notes what it got another way, as the post's does.
func (b *Buffer) Sync(now time.Duration) {
	for offered := false; ; offered = true {
		missing := b.store.Missing(0)
		if missing < b.prefix || offered && missing == b.prefix {
			b.Reset() // the store withdrew packets or refused one, so those after it are in doubt
			return
		}
		for n := b.prefix; n < missing && len(b.early) > 0; n++ {
			b.release(n)
		}
		b.prefix, b.top = missing, max(b.top, missing)
		if !b.Has(missing) {
			return
		}
		b.store.Put(now, missing, b.early[missing])
	}
}

func (b *Buffer) release(n uint64) {
	const maxSpare = 64
	if packet, ok := b.early[n]; ok {
		delete(b.early, n)
		b.held[n/64%Words] &^= 1 << (n % 64)
		if len(b.spare) < maxSpare {
			b.spare = append(b.spare, packet[:0])
		}
	}
}

// AppendData appends held packet n as a frame's data, or returns nil if it cannot be read.
func (b *Buffer) AppendData(out []byte, n uint64) []byte {
	out = binary.AppendUvarint(out, n)
	if n < b.prefix {
		return b.store.Packet(n, out)
	}
	return append(out, b.early[n]...)
}

// ParseData reads what AppendData wrote.
func ParseData(data []byte) (n uint64, packet []byte, ok bool) {
	r := wire.NewReader(data)
	n = r.Uvarint()
	packet = r.Bytes(r.Len())
	return n, packet, r.OK() && len(packet) > 0
}

// FirstBits is a word with its lowest count bits set, all of them from 64 up.
func FirstBits(count uint64) uint64 { return 1<<count - 1 }

// Beyond is how far a is past b, or 0.
func Beyond(a, b uint64) uint64 { return a - min(a, b) }
