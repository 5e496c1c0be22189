package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// story is a mesh with no readers, and a record of what it must not lose.
type story struct {
	*mesh
	published int
	// owed holds each accepted update, unless a fault has destroyed its last whole copy.
	owed map[string]bool
}

func newStory(t testing.TB, pairs [][2]int, spares ...int) *story {
	s := &story{mesh: newMesh(t, 1, pairs), owed: map[string]bool{}}
	for _, n := range s.nodes {
		n.reader.paused = true
	}
	s.startAll()
	for _, spare := range spares {
		s.makeSpare(spare)
	}
	s.awaitState(0, StateAccepting)
	return s
}

// threeIslands is three triangles that are cut off from each other, of which the first has accepted updates.
// Nodes 0, 3 and 6 can be the post.
func threeIslands(t testing.TB) *story {
	var pairs [][2]int
	for a := 0; a < 9; a += 3 {
		pairs = append(pairs, [2]int{a, a + 1}, [2]int{a + 1, a + 2}, [2]int{a, a + 2}, [2]int{a + 2, (a + 4) % 9})
	}
	s := newStory(t, pairs, 3, 6)
	s.publishAt(0, 3)
	s.run(time.Second)
	s.meet()
	s.publishAt(0, 3)
	return s
}

// meet joins some islands for long enough to settle a branch, and then parts them all.
func (s *story) meet(islands ...int) {
	part := func() {
		s.cut = map[int]int{}
		for id := range s.nodes {
			if !slices.Contains(islands, id/3) {
				s.cut[id] = 1 + id/3
			}
		}
		s.relink()
	}
	if part(); len(islands) > 0 {
		s.run(6 * time.Second)
		islands = nil
		part()
	}
}

func (s *story) within(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; !done() && s.now < end; {
		s.run(hop)
	}
	return done()
}

func (s *story) accepting(id int) bool {
	return s.nodes[id].ledger != nil && s.status(id).State == StateAccepting
}

// takeOver promotes a node afresh, even one that is the post, and gives it time to open a term.
func (s *story) takeOver(id int) bool {
	s.crash(id)
	s.start(id)
	s.promote(id)
	s.within(5*time.Second, func() bool { return s.accepting(id) })
	return true
}

// publishAt offers new updates, and returns at the moment when the last is answered. It reports whether
// they were all accepted.
func (s *story) publishAt(id, count int) bool {
	if !s.accepting(id) {
		return false
	}
	publisher, open, accepted := PublisherID{byte(s.published), byte(s.published >> 8)}, count, 0
	for counter := range uint64(count) {
		s.published++
		body := fmt.Sprintf("%0*d", testCapacity, s.published)
		s.nodes[id].ledger.Offer(s.now, Offer{Publisher: publisher, Counter: counter + 1, Body: []byte(body), Done: func(_ time.Duration, o Outcome) {
			if open--; o.Verdict == Accepted {
				s.owed[body] = true
				accepted++
			}
		}})
	}
	s.nodes[id].step()
	return s.within(15*time.Second, func() bool { return open == 0 }) && accepted == count
}

// publishOneAt publishes as a client does: told that the fate is unknown, it waits as long as it is asked to, and
// sends the same key again. A refusal fails, and so does no acceptance within the time that publishAt allows.
func (s *story) publishOneAt(id int) bool {
	publisher, deadline := PublisherID{byte(s.published), byte(s.published >> 8)}, s.now+15*time.Second
	s.published++
	body := fmt.Sprintf("%0*d", testCapacity, s.published)
	for s.now < deadline {
		var answer *Outcome
		s.nodes[id].ledger.Offer(s.now, Offer{Publisher: publisher, Counter: 1, Body: []byte(body), Done: func(_ time.Duration, o Outcome) { answer = &o }})
		s.nodes[id].step()
		if !s.within(deadline-s.now, func() bool { return answer != nil }) {
			return false
		}
		if answer.Verdict != Unknown || answer.RetryAfter == 0 {
			s.owed[body] = true
			return answer.Verdict == Accepted
		}
		s.run(answer.RetryAfter)
	}
	return false
}

// rot flips a bit of packet n in the log of each of those nodes, and restarts them.
func (s *story) rot(n uint64, ids ...int) {
	for _, id := range ids {
		s.crash(id)
		_ = store.Flip(s.nodes[id].disk, n) // it may have no such packet
		s.start(id)
	}
}

// destroy lets off the updates whose last copy a fault takes. No other loss is excused.
func (s *story) destroy(fault func()) bool {
	s.expectCopies()
	fault()
	left := s.copies()
	maps.DeleteFunc(s.owed, func(body string, _ bool) bool { return !left[body] })
	return true
}

func (s *story) expectCopies() {
	left := s.copies()
	for body := range s.owed {
		if !left[body] {
			s.t.Fatalf("update %s is gone from every disk\n%s", strings.TrimLeft(body, "0"), s.mesh)
		}
	}
}

// copies is the updates that some disk has synced, in a log or a branch, with all that verifies them.
func (s *story) copies() map[string]bool {
	found := map[string]bool{}
	for _, n := range s.nodes {
		disk := n.disk.Synced()
		names, err := disk.List()
		must(s.t, err)
		for _, name := range names {
			if prefix, ok := strings.CutSuffix(name, "log.state"); ok {
				if log, err := store.OpenReader(vfs.Prefixed(disk, prefix)); err == nil {
					s.readVerifiable(log, found)
				}
			}
		}
	}
	return found
}

func (s *story) readVerifiable(log *store.Reader, found map[string]bool) {
	for start := uint64(0); start < uint64(2*s.published); start += packet.BlockSize {
		var unsigned []string
		for n := start; n < start+packet.BlockSize; n++ {
			p, err := packet.Parse(log.Read(n, nil))
			if err != nil {
				break
			}
			for _, end := range p.Ends() {
				r, _, _ := new(packet.Reader).Update(func(n uint64) []byte { return log.Read(n, nil) }, n, p, end)
				unsigned = append(unsigned, string(r.Body))
			}
			for ; p.Signed && len(unsigned) > 0; unsigned = unsigned[1:] {
				found[unsigned[0]] = true
			}
		}
	}
}

// end mends everything, promotes the newest post, and checks its stream. Keys are forgotten only if they wait for what is on no disk.
func (s *story) end() (post int) {
	s.expectCopies()
	for _, n := range s.nodes {
		n.disk.SetCapacity(0)
	}
	s.partition()
	s.startAll()
	s.run(time.Second)
	post = int(s.nodes[0].ledger.keys.Ballot.Holder)
	s.await("post", time.Minute, func() bool { return s.accepting(post) || s.status(post).State == StateNeedsPromote })
	s.promote(post)
	s.awaitState(post, StateAccepting)
	accepted := s.publishOneAt(post)
	if l := s.nodes[post].ledger; !accepted && l.KeysWait() && s.lacksOnlyWhatAllLack(post) {
		must(s.t, l.ForgetKeys(s.now))
		accepted = s.publishOneAt(post)
	}
	if !accepted {
		s.t.Fatalf("the post accepts nothing\n%s", s.mesh)
	}
	s.await("end of the rescue", time.Minute, func() bool {
		s.run(200 * time.Millisecond)
		return s.lacking(post) == 0 && s.status(post).Stranded == 0
	})
	return post
}

// lacksOnlyWhatAllLack reports that a node has holes, and that no other log has any packet of them.
func (s *story) lacksOnlyWhatAllLack(id int) (hasHoles bool) {
	l := s.nodes[id].ledger
	for n := range l.mark.packets {
		if l.log.Has(n) {
			continue
		}
		for _, other := range s.nodes {
			if other.ledger.log.Read(n, nil) != nil {
				return false
			}
		}
		hasHoles = true
	}
	return hasHoles
}

// lacking counts the owed updates that a node's stream does not have. None may be there twice.
func (s *story) lacking(id int) int {
	l, seen := s.nodes[id].ledger, map[string]bool{}
	lacking := len(s.owed)
	for n := range l.mark.packets {
		p, _ := l.parsed(n)
		for _, end := range p.Ends() {
			r, _, _ := l.reading.Bodies.Update(l.reading.Packet, n, p, end)
			if seen[string(r.Body)] {
				s.t.Fatalf("update %s is in the stream twice\n%s", r.Body, s.mesh)
			}
			if seen[string(r.Body)] = true; s.owed[string(r.Body)] {
				lacking--
			}
		}
	}
	return lacking
}
