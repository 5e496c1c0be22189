package packet

import (
	"slices"

	"tidecast/internal/base/compress"
)

// mostSenders is how many publishers' compressed streams a packer keeps going at a time.
const mostSenders = 16

// sender is all that a packer has learnt from one publisher's bytes. No two share any of it: the length of one's
// update would then show whether it had guessed a secret in the other's.
type sender struct {
	publisher Publisher
	sniffer   compress.Sniffer
	encoder   *compress.Encoder // nil until something shrinks
	// If its stream has begun, last is the packet of its latest section, and gap how far before that the stream last had one.
	begun     bool
	last, gap uint64
}

// sender finds a publisher's, or starts one in the place of the least used. It is nil while they all have sections in
// this packet, in which a publisher has only one stream.
func (p *Packer) sender(publisher Publisher) *sender {
	at := slices.IndexFunc(p.senders, func(s *sender) bool { return s.publisher == publisher })
	if at < 0 {
		if len(p.senders) < mostSenders {
			p.senders = append(p.senders, new(sender))
		}
		at = len(p.senders) - 1
		oldest := p.senders[at]
		if oldest.begun && oldest.last == p.number {
			return nil
		}
		*oldest = sender{publisher: publisher, encoder: oldest.encoder}
	}
	return moveToFront(p.senders, at)
}

// startSection starts one in packet n, and returns its streamGap. No stream goes beyond its block.
func (s *sender) startSection(n uint64) (gap byte) {
	if s.encoder == nil {
		s.encoder = new(compress.Encoder)
	}
	switch {
	case !s.begun || s.last < BlockStart(n):
		s.encoder.Reset()
		s.gap = 0
	case s.last < n:
		s.gap = n - s.last
	}
	s.encoder.StartSection()
	s.begun, s.last = true, n
	return byte(s.gap)
}

func moveToFront[T any](list []T, at int) T {
	moved := list[at]
	copy(list[1:], list[:at])
	list[0] = moved
	return moved
}
