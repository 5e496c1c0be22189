package overhear

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

// The speaker is deaf, and its spares are missed. Each new symbol helps, and leaves the listener as short as it was.
func TestAMissInASlowStreamIsSoonAskedOfTheLinks(t *testing.T) {
	const block, gap = 1, 500 * time.Millisecond
	for missed := range 2 {
		r := newRoom(4)
		g := r.members[1].groups[0]
		g.View.Head = 2 * packet.BlockSize
		for level := 1; level <= 4; level++ {
			g.hearSymbol(r.now, &frame{kind: newsFrame, level: level + missed, plain: true, content: make([]byte, block)})
			for end := r.now + gap; r.now < end; r.now += listenGap {
				g.listen(r.now)
			}
		}
		if asks := g.listener.airFrom > block; asks != (missed > 0) {
			t.Errorf("with %d missed, blocks from %d on are left to the air", missed, g.listener.airFrom)
		}
	}
}
