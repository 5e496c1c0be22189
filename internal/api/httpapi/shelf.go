package httpapi

import (
	"bytes"
	"container/list"
	"hash/maphash"
	"sync"
)

// shelfBytes is what all readers of updates hold between them, beyond ownBytes each.
const shelfBytes = 64 << 20

// readersShelf is the process's, as memory is.
var readersShelf = newShelf(shelfBytes)

// shelf holds texts that are on their way to readers, once each however many want them. When it is full it drops
// the one that has lain longest untouched, whose readers must make it again. So no reader waits for another.
type shelf struct {
	seed maphash.Seed

	mu       sync.Mutex
	free     int
	byTicket map[ticket]*list.Element
	byUse    list.List // of *shelved, the stalest first
}

// ticket names a text by its content.
type ticket struct {
	hash uint64
	size int
}

type shelved struct {
	ticket
	text    []byte
	readers int
}

func newShelf(size int) *shelf {
	return &shelf{seed: maphash.MakeSeed(), free: size, byTicket: map[ticket]*list.Element{}}
}

// put keeps a copy of text for one more reader, from whom release is due.
func (s *shelf) put(text []byte) ticket {
	t := ticket{maphash.Bytes(s.seed, text), len(text)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byTicket[t] == nil {
		for s.free -= t.size; s.free < 0 && s.byUse.Len() > 0; {
			s.drop(s.byUse.Front())
		}
		s.byTicket[t] = s.byUse.PushBack(&shelved{ticket: t, text: bytes.Clone(text)})
	}
	s.byTicket[t].Value.(*shelved).readers++
	return t
}

// copyFrom copies a text from an offset on, and returns 0 if it has been dropped.
func (s *shelf) copyFrom(t ticket, offset int, into []byte) int {
	s.mu.Lock()
	e := s.byTicket[t]
	if e != nil {
		s.byUse.MoveToBack(e)
	}
	if s.mu.Unlock(); e == nil {
		return 0
	}
	return copy(into, e.Value.(*shelved).text[offset:])
}

// release may drop a text too soon, if that has been dropped and put again meanwhile. It is then only made once more.
func (s *shelf) release(t ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.byTicket[t]; e != nil {
		held := e.Value.(*shelved)
		if held.readers--; held.readers == 0 {
			s.drop(e)
		}
	}
}

func (s *shelf) drop(e *list.Element) {
	held := s.byUse.Remove(e).(*shelved)
	delete(s.byTicket, held.ticket)
	s.free += held.size
}
