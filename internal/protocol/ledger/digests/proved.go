package digests

import (
	"sync"

	"tidecast/internal/base/packet"
)

// mostProved bounds what is kept for packets that may never be written.
const mostProved = 256

// proved has the digests of runs that are on their way from a check to the disk, by their last packets.
type proved struct {
	mu   sync.Mutex
	runs map[uint64][]byte
}

// Expect copies the digests of a run that is about to be written.
func (b *Book) Expect(d packet.Digests) {
	p := &b.proved
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs == nil || len(p.runs) == mostProved {
		p.runs = map[uint64][]byte{}
	}
	p.runs[d.End()-1] = d.Append(nil)
}

func (p *proved) take(last uint64) (packet.Digests, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	d, _, known := packet.ParseDigests(p.runs[last])
	delete(p.runs, last)
	return d, known
}
