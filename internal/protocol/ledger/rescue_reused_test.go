package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// meetLoser brings the winning post, and only it, in reach of the losing side.
func (s *story) meetLoser() {
	s.pairs = append(s.pairs, [2]int{1, winningPost}, [2]int{2, winningPost})
	s.cut = map[int]int{6: 1, 7: 1, 8: 1}
	s.relink()
}

// flipAtPost damages a packet that the winning post's table has already read.
func (s *story) flipAtPost(n uint64) {
	s.stateAt(winningPost)
	if err := store.Flip(s.nodes[winningPost].disk, n); err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) fillAt(post int, publisher byte) {
	for counter := range uint64(2 * packet.BlockSize) {
		s.say(post, valueOf(publisher, counter+1, "", "filler"))
	}
}

func TestCountersDoNotOrderAKeyWhoseOtherInputAHoleHides(t *testing.T) {
	longtest.Only(t)
	for variant := range 4 {
		isReused, isInTable := variant&1 != 0, variant&2 != 0
		s, _ := twoPosts(t)
		first, want := valueOf(1, 1, "a", "first"), "second"
		s.say(losingPost, first)
		s.say(losingPost, valueOf(1, 2, "a", "second"))
		if isReused {
			first.Body, want = []byte("other input"), "other input"
		}
		hidden := s.say(winningPost, first)
		s.fillAt(winningPost, 4)
		s.run(time.Minute)
		n := s.nodes[winningPost].ledger.PacketOf(hidden.Cursor.Seq)
		s.takeOver(winningPost)
		s.run(time.Minute)
		s.crash(4, 5)
		if isInTable {
			s.flipAtPost(n)
			s.meetLoser()
		} else {
			s.hide(hidden, winningPost)
			s.meetLoser()
			s.takeOver(winningPost)
		}
		s.run(time.Minute)
		s.start(4, 5)
		s.heal()
		if got := string(s.stateAt(1)["a"].Body); got != want {
			t.Errorf("in variant %d the state has %q, not %q", variant, got, want)
		}
	}
}

func TestALaterPostNoticesAKeyWhoseInputsBeginAlike(t *testing.T) {
	longtest.Only(t)
	for _, isHidden := range []bool{false, true} {
		s, _ := twoPosts(t)
		s.takeOver(6)
		s.takeOver(winningPost)
		s.say(losingPost, valueOf(1, 1, "a", "alike"))
		s.say(losingPost, valueOf(1, 2, "b", "older"))
		s.say(6, valueOf(1, 3, "a", "third"))
		s.say(6, valueOf(1, 4, "b", "old"))
		s.say(winningPost, valueOf(1, 1, "a", "alike"))
		s.say(winningPost, valueOf(1, 2, "b", "new"))
		s.fillAt(winningPost, 4)
		s.meetLoser()
		s.run(time.Minute)
		l := s.nodes[winningPost].ledger
		recovered := l.PacketOf(l.Delivered())
		s.fillAt(winningPost, 5)
		s.run(time.Minute)
		if s.takeOver(winningPost); isHidden {
			s.crash(0, 1, 2, 4, 5)
			s.flipAtPost(recovered)
			s.pairs, s.cut = append(s.pairs, [2]int{7, winningPost}, [2]int{8, winningPost}), nil
			s.relink()
			s.run(time.Minute)
			s.start(0, 1, 2, 4, 5)
		}
		s.heal()
		if got := string(s.stateAt(1)["b"].Body); got != "new" {
			t.Errorf("with a hole (%t) the state has %q", isHidden, got)
		}
	}
}
