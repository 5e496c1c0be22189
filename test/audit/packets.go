package main

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tidecast/test/audit/history"
)

// A compressed update cannot be found on a disk by its bytes. It is found by its number, from the headers of
// packets as docs/design/packets.md gives them.
const (
	slotSize, slotHead = 1156, 6
	signatureSize      = 64

	timedVersion, withShare, withSection                = 4, 1, 2
	skipVersion, isPage                                 = 10, 1 << 23
	notesVersion                                        = 12
	apartVersion, hasGap                                = 8, 32
	signed, hasBack, unfinished                         = 1, 2, 4
	recoveredRecord, compressedRecord, publisherIsNamed = 1, 8, 16
)

// fields reads a packet from its front. What a torn one lacks reads as zeros.
type fields struct{ *bytes.Buffer }

func (f fields) number() int {
	n, _ := binary.ReadUvarint(f)
	return int(n & (1<<32 - 1))
}

func (f fields) fixed(size int) (n uint64) {
	for _, b := range f.Next(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (f fields) term() string { return fmt.Sprintf("%d.%x", f.number(), f.fixed(8)) }

// endsIn returns the updates that end in the packet of a segment's slot.
func endsIn(slot []byte) (ends []history.Cursor) {
	if len(slot) < slotHead {
		return nil
	}
	size := int(binary.LittleEndian.Uint16(slot[slotHead-2:])) - 1
	if size < 2 || slotHead+size > len(slot) || slot[slotHead]>>4 < timedVersion || slot[slotHead]>>4 > notesVersion|withShare {
		return nil
	}
	packet := slot[slotHead:][:size]
	version, flags := packet[0]>>4, packet[0]
	if version&withShare != 0 {
		size -= 1 + int(packet[size-1])
	} else if flags&signed != 0 {
		size -= signatureSize
	}
	in := fields{bytes.NewBuffer(packet[1:max(1, size)])}
	term, _ := in.term(), in.fixed(6)
	if version >= skipVersion && in.fixed(3)&isPage != 0 {
		return nil
	}
	before := in.number()
	if flags&hasBack != 0 {
		in.number()
	}
	if version < apartVersion && version&withSection != 0 {
		in.fixed(1)
		in = fields{bytes.NewBuffer(in.Next(in.number()))}
	}
	count := countPieces(in, version)
	if flags&unfinished != 0 {
		count--
	}
	for n := range count {
		ends = append(ends, history.Cursor{Seq: before + n + 1, Term: term})
	}
	return ends
}

func countPieces(records fields, version byte) (count int) {
	const longestRun = 63
	for flags := uint64(0); records.Len() > 0; {
		head := records.number()
		if follows := head&1 != 0; !follows {
			if flags = records.fixed(1); flags&publisherIsNamed != 0 {
				records.number()
			} else {
				records.Next(16)
			}
			if records.number(); flags&recoveredRecord != 0 {
				_, _, _ = records.term(), records.number(), records.fixed(6)
			}
			if flags&hasGap != 0 && records.number() == 0 { // the gap follows an echo's mark, or notes
				if version >= notesVersion {
					records.fixed(1)
				}
				records.number()
			}
		}
		if flags&compressedRecord != 0 {
			if count += min(head>>1, longestRun); version >= apartVersion {
				records.fixed(1)
				records.Next(records.number())
			}
		} else {
			records.Next(head >> 1)
			count++
		}
	}
	return count
}

// syncedSlot notes the numbers in a slot that a node's disk has made durable.
func (r *recorder) syncedSlot(node int, slot []byte) {
	ends := endsIn(slot)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, cursor := range ends {
		if r.numbers[cursor] == nil {
			r.numbers[cursor] = map[int]history.Time{}
		}
		if _, before := r.numbers[cursor][node]; !before {
			r.numbers[cursor][node] = r.now()
		}
	}
}

// dateRecoveries finds each recovered update on the post's disk by its new number. The tags may show earlier, when
// the post has merely stored the branch.
func (r *recorder) dateRecoveries() {
	post := r.record.Post
	for _, reading := range r.record.Readings {
		for _, event := range reading.Events {
			if at, ok := r.numbers[event.Cursor][post]; ok && event.Recovered && event.Update != history.Foreign {
				update := &r.record.Updates[event.Update]
				update.Republished = at
				for _, begun := range r.begunAgain[tagOnDisk{uint32(2 * event.Update), post}] {
					if begun <= at {
						update.Begun[post] = begun
					}
				}
			}
		}
	}
}

// findUntagged gives each update whose tags no disk showed the first syncs of any number under which a client saw it.
// Some have no tags, and once in many thousands the post takes random bytes for text and compresses them.
func (r *recorder) findUntagged() {
	cursors := map[int]map[history.Cursor]bool{}
	for id, update := range r.record.Updates {
		if len(update.Synced) == 0 {
			cursors[id] = map[history.Cursor]bool{}
			for _, attempt := range update.Attempts {
				cursors[id][attempt.Cursor] = true
			}
		}
	}
	for _, reading := range r.record.Readings {
		for _, event := range reading.Events {
			if seen := cursors[event.Update]; seen != nil && !event.Notice {
				seen[event.Cursor], seen[event.Origin] = true, true
			}
		}
	}
	for id, seen := range cursors {
		synced := map[int]history.Time{}
		for cursor := range seen {
			for node, at := range r.numbers[cursor] {
				if first, ok := synced[node]; !ok || at < first {
					synced[node] = at
				}
			}
		}
		r.record.Updates[id].Synced = synced
	}
}
