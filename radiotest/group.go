package radiotest

import (
	"time"

	"tidecast"
)

// unlinkedSize is that of the frame which is spoken with no link, and which nobody may hear.
const unlinkedSize = 77

// groupFrames runs while A is linked to B. Radios that put those two in no group have nothing to show.
func (r *rig) groupFrames() {
	var speaker tidecast.RadioSpeaker
	if r.a.do(func() { speaker, _ = r.a.radio.(tidecast.RadioSpeaker) }); speaker == nil {
		return
	}
	groupOf := func(peer *station) (group int) {
		r.a.do(func() { group = speaker.GroupOf(r.address(r.a, peer)) })
		return group
	}
	speak := func(to *station, size int) {
		r.a.do(func() {
			lend(pattern(size), func(frame []byte) { speaker.Speak(r.address(r.a, to), frame) })
		})
	}
	group := groupOf(r.b)
	for _, listener := range []*station{r.b, r.c} {
		if group == 0 || groupOf(listener) != group {
			continue
		}
		for _, size := range sizes {
			var from tidecast.RadioAddr
			for arrived := false; !arrived && r.ctx.Err() == nil; {
				speak(r.c, unlinkedSize)
				speak(r.b, size)
				time.Sleep(10 * time.Millisecond)
				listener.do(func() { from, arrived = listener.overheard[size] })
			}
			if from != r.address(listener, r.a) {
				listener.broke("named a group frame's sender by another address than its scans do")
			}
		}
	}
	r.a.do(func() {
		if len(r.a.overheard) > 0 {
			r.a.broke("overheard itself")
		}
	})
}

func (s *station) Overhear(_ time.Duration, from tidecast.RadioAddr, frame []byte) {
	if !s.mayHear("Overhear") {
		return
	}
	if s.checkWhole(frame); len(frame) == unlinkedSize {
		s.broke("overheard a frame that was spoken to a peer with no link")
	}
	s.overheard[len(frame)] = from
	clear(frame)
}
