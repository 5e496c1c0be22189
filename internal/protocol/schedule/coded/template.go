package coded

import (
	"math"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
)

// templates holds the templates of recent blocks, by index. A mixture starts with how many blocks back its
// template is, or 0. That is a block which both ends have verified, so a link has no state to agree on.
type templates [8]struct {
	mix.Template
	after uint64 // one past the block's index
}

// template is that of the block so many before index, or nil if this node cannot vouch for it.
func (s *Scheduler) template(index, back uint64) *mix.Template {
	if back == 0 || back > index {
		return nil
	}
	index -= back
	t, first := &s.templates[index%uint64(len(s.templates))], index*mix.Size
	if t.after != index+1 {
		if s.Store.Verified(first) == first {
			return nil
		}
		content := s.Store.Packet(first, s.buffer[:0])
		if content == nil {
			return nil
		}
		s.buffer, t.Template, t.after = content, mix.TemplateOf(content), index+1
	}
	return &t.Template
}

// appendMixture appends a mixture of a block's rows before end, against the newest block that both ends hold whole.
func (s *Scheduler) appendMixture(header []byte, n *neighbour, b *block, end int) []byte {
	w, own := &n.peer.windows[0], &s.lanes[0]
	if foremost := n.peer.foremost(); b.index >= foremost.base {
		w = foremost
	}
	if l := s.laneOf(b.index); l != nil {
		own = l
	}
	base := min(w.base, own.base)
	// A peer that finds it has lost the template can only say that a mixture was of no use.
	if back := b.index + 1 - base; base > w.start && back <= math.MaxUint8 && !n.peer.refused {
		if like := s.template(b.index, back); like != nil {
			// A template from another term saves nothing, and its two bytes may be too many.
			if data := b.AppendMixture(append(header, byte(back)), end, like, s.Random); len(data) <= schedule.MaxData {
				return data
			}
		}
	}
	return b.AppendMixture(append(header, 0), end, nil, s.Random)
}

// addMixture adds what appendMixture made, as Block.AddMixture does.
func (s *Scheduler) addMixture(b *block, content []byte) (grew bool, index int) {
	if len(content) == 0 {
		return false, mix.NotPlain
	}
	like := s.template(b.index, uint64(content[0]))
	if like == nil && content[0] != 0 {
		return false, mix.NotPlain
	}
	return b.AddMixture(content[1:], like)
}
