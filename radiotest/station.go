package radiotest

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
)

// station stands in for a node: it runs a radio's loop, and notes what it hears and which rules are broken.
type station struct {
	name    string
	started time.Time
	fail    func(error)
	// listening is whether the radio may call the listener just now.
	listening atomic.Bool

	mu     sync.Mutex
	radio  tidecast.Radio // nil once closed
	alarm  *time.Timer
	refuse bool
	// inReach gives each peer's address by its beacon.
	inReach map[string]tidecast.RadioAddr
	// held has a key for each dial or link, which is true once it is linked.
	held   map[tidecast.RadioAddr]bool
	frames map[string]bool
	// overheard gives the sender of each size of group frame.
	overheard map[int]tidecast.RadioAddr
}

func (s *station) broke(format string, args ...any) {
	s.fail(fmt.Errorf("radio %s %s", s.name, fmt.Sprintf(format, args...)))
}

func (s *station) attach(attach tidecast.AttachRadio) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.started, s.held, s.frames = time.Now(), map[tidecast.RadioAddr]bool{}, map[string]bool{}
	s.overheard = map[int]tidecast.RadioAddr{}
	radio, err := attach(s.loop, 1)
	if err == nil {
		s.radio, s.alarm = radio, time.AfterFunc(0, func() { s.do(func() {}) })
	}
	return err
}

func (s *station) loop(input func(time.Duration, tidecast.RadioListener)) {
	s.do(func() { s.listen(input) })
}

func (s *station) listen(input func(time.Duration, tidecast.RadioListener)) {
	s.listening.Store(true)
	defer s.listening.Store(false)
	input(time.Since(s.started), s)
}

// do is one turn of the loop.
func (s *station) do(work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.radio == nil {
		return
	}
	if work(); s.radio.Deadline() <= time.Since(s.started) {
		s.listen(s.radio.Wake)
	}
	s.radio.Flush()
	s.alarm.Reset(s.radio.Deadline() - time.Since(s.started))
}

func (s *station) close() {
	s.mu.Lock()
	radio := s.radio
	s.radio = nil
	s.mu.Unlock()
	if radio != nil {
		s.alarm.Stop()
		if err := radio.Close(); err != nil {
			s.broke("failed to close: %v", err)
		}
	}
}

// lend passes bytes that are spoilt as soon as the call returns, as a node's are.
func lend(data []byte, call func([]byte)) {
	lent := bytes.Clone(data)
	call(lent)
	clear(lent)
}

func (s *station) dial(peer tidecast.RadioAddr) {
	s.held[peer] = false
	s.radio.Dial(peer)
}

func (s *station) drop(peer tidecast.RadioAddr) {
	delete(s.held, peer)
	s.radio.Drop(peer)
}

func (s *station) mayHear(call string) bool {
	allowed := s.listening.Load()
	if !allowed {
		s.broke("called %s from neither Wake nor an input of the loop", call)
	}
	return allowed
}

func (s *station) Scan(_ time.Duration, inReach []tidecast.Sighting) {
	if !s.mayHear("Scan") {
		return
	}
	s.inReach = map[string]tidecast.RadioAddr{}
	seen := map[tidecast.RadioAddr]bool{}
	for _, sighting := range inReach {
		if seen[sighting.Peer] || sighting.Signal < tidecast.NoSignal || sighting.Signal > 7 {
			s.broke("listed peer %d twice, or with a signal of %d", sighting.Peer, sighting.Signal)
		}
		seen[sighting.Peer], s.inReach[string(sighting.Beacon)] = true, sighting.Peer
		clear(sighting.Beacon)
	}
}

func (s *station) Asked(_ time.Duration, peer tidecast.RadioAddr) {
	if !s.mayHear("Asked") {
		return
	}
	if s.held[peer] {
		s.broke("called Asked for a peer that it holds a link to, with no Unlinked first")
	}
	if !s.refuse {
		s.held[peer] = false
	}
	s.listening.Store(false)
	s.radio.Answer(peer, !s.refuse)
	s.listening.Store(true)
}

func (s *station) Linked(_ time.Duration, peer tidecast.RadioAddr) {
	if !s.mayHear("Linked") {
		return
	}
	if linked, held := s.held[peer]; linked || !held {
		s.broke("called Linked for a peer that was linked already, or neither dialled nor accepted")
	}
	for _, linked := range s.held {
		if linked {
			s.broke("made a second link with one slot")
		}
	}
	s.held[peer] = true
}

func (s *station) Unlinked(_ time.Duration, peer tidecast.RadioAddr) {
	if !s.mayHear("Unlinked") {
		return
	}
	if _, held := s.held[peer]; !held {
		s.broke("called Unlinked with no dial or link, or after this end's own Drop")
	}
	delete(s.held, peer)
}

func (s *station) Receive(_ time.Duration, peer tidecast.RadioAddr, frame []byte) {
	if !s.mayHear("Receive") {
		return
	}
	if !s.held[peer] {
		s.broke("called Receive before Linked, or after the link ended")
	}
	s.checkWhole(frame)
	s.frames[string(frame)] = true
	clear(frame)
}

func (s *station) checkWhole(frame []byte) {
	if !bytes.Equal(frame, pattern(len(frame))) || len(frame) == 0 {
		s.broke("handed over a frame of %d bytes that was not sent: is a frame cut short, or kept and not copied?", len(frame))
	}
}

// pattern is the frame of a size. No part of one is the whole of another.
func pattern(size int) []byte {
	frame := make([]byte, size)
	for i := range frame {
		frame[i] = byte(1 + (size+i*(size%13+1))%251)
	}
	return frame
}
