package medium

import (
	"container/heap"
	"time"

	"tidecast/internal/lab/air"
)

// pending is a message that waits for its time.
type pending struct {
	air.Message
	turn uint64 // keeps messages of one time in order
}

// schedule holds messages until they are due, and reuses their memory.
type schedule struct {
	waiting byTime
	spare   []*pending
	turns   uint64
}

func (s *schedule) push(message *air.Message) {
	var p *pending
	if last := len(s.spare) - 1; last >= 0 {
		p, s.spare = s.spare[last], s.spare[:last]
	} else {
		p = new(pending)
	}
	frame := append(p.Frame[:0], message.Frame...)
	s.turns++
	p.Message, p.turn = *message, s.turns
	p.Frame = frame
	heap.Push(&s.waiting, p)
}

func (s *schedule) next() time.Duration {
	if len(s.waiting) == 0 {
		return never
	}
	return s.waiting[0].At
}

func (s *schedule) pop() *pending      { return heap.Pop(&s.waiting).(*pending) }
func (s *schedule) recycle(p *pending) { s.spare = append(s.spare, p) }

type byTime []*pending

func (h byTime) Len() int      { return len(h) }
func (h byTime) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byTime) Push(p any)   { *h = append(*h, p.(*pending)) }

func (h byTime) Less(i, j int) bool {
	return h[i].At < h[j].At || h[i].At == h[j].At && h[i].turn < h[j].turn
}

func (h *byTime) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
