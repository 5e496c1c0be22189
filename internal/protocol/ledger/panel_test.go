package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// ladder gives the post the neighbours 1 to 4, which have other ways to each other.
var ladder = [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 2}, {3, 4}, {1, 5}, {2, 5}, {3, 6}, {4, 6}, {5, 6}, {5, 7}, {6, 8}, {7, 8}, {7, 9}, {8, 9}, {2, 7}, {4, 9}}

// runningWithNoVotes is a site whose panel answers as damaged disks do, so that a post must judge by its own log and the roster.
func runningWithNoVotes(t *testing.T, pairs [][2]int) *mesh {
	m := running(t, pairs)
	m.rewrite = func(_ int, raw []byte) []byte {
		answer, tail, ok := message.Decode[message.Answer](raw)
		if !ok {
			return raw
		}
		voter := m.nodes[answer.Voter].identity
		answer.Disk = 0
		return message.NewNotary(voter.Site, nil).Sign(voter.SignSecret, answer, tail)
	}
	return m
}

func (m *mesh) awaitPanel(post int, members ...site.ID) {
	m.t.Helper()
	m.await(fmt.Sprint("panel of ", members), time.Minute, func() bool {
		p := m.nodes[post].ledger.post
		return p != nil && !p.chair.Asking() && len(p.chair.Counted()) == len(members) && slices.Equal(p.chair.Counted().IDs(), members)
	})
}

func (m *mesh) awaitSureTerm(post int) {
	m.t.Helper()
	if m.awaitState(post, StateAccepting); !m.status(post).Sure {
		m.t.Fatalf("its term was forced\n%s", m)
	}
}

func TestAPostsStatusLeavesOutANewcomerWhoseReceiptsDoNotCount(t *testing.T) {
	m := newUnattended(t, 1, 9)
	m.crash(4)
	m.awaitPanel(0, 1, 2, 3)
	m.await("news of that", time.Minute, func() bool { return len(m.status(1).Panel) == 3 })
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindSeat }
	m.start(4)
	m.await("a panel that names the newcomer", time.Minute, func() bool { return len(m.status(1).Panel) == 4 })
	if shown := m.status(0).Panel; len(shown) != 3 {
		t.Errorf("the post says that it counts %v", shown)
	}
}

func TestOnlyAPostWithAWholeLogGoesByAllButOneOfItsPanel(t *testing.T) {
	for _, disk := range []string{"whole", "empty", "old"} {
		m := running(t, ladder)
		p := m.publisher('a')
		p.publish(50)
		old := m.nodes[0].disk.Snapshot()
		p.publish(50)
		m.awaitPanel(0, 1, 2, 3, 4)
		switch m.powerLoss(0, 1, 2, 3, 4, 5, 6, 7, 8, 9); disk {
		case "empty":
			m.wipe(0)
		case "old":
			m.nodes[0].disk.Restore(old)
		}
		m.start(0, 1, 2, 3)
		if m.run(3 * time.Second); disk != "whole" {
			m.expectState(0, StateNeedsPromote)
			m.startAll()
			m.run(3 * time.Second)
		}
		m.expectState(0, StateAccepting)
		m.awaitSureTerm(0)
		p.publish(10)
		if m.startAll(); m.settle(p) != 0 {
			t.Errorf("with a log that is %s, updates changed their numbers", disk)
		}
	}
}

// acceptedByOneAndTwo has the post die with ten updates that the rest of its panel, 3 and 4, has not heard of. Tablet 2 is off.
func acceptedByOneAndTwo(t *testing.T) (*mesh, *publisher) {
	m := running(t, ladder)
	p := m.publisher('a')
	p.publish(10)
	m.awaitPanel(0, 1, 2, 3, 4)
	m.settle(p)
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte { return map[bool][]byte{true: raw}[to <= 2] }
	m.unheard = func(to int, kind message.Kind) bool { return to > 2 && kind == message.KindMark }
	p.publish(10)
	m.wipe(0)
	m.crash(1, 2)
	m.tamper, m.unheard = nil, nil
	return m, p
}

func TestAMemberThatHasLostWhatItVouchedForHasNoVote(t *testing.T) {
	for name, lose := range map[string]func(*mesh){
		"wiped": func(m *mesh) { m.wipe(1) },
		"damaged": func(m *mesh) {
			m.start(1)
			l := m.nodes[1].ledger
			l.state.Mark = nil // as if it had yet to be saved
			l.saveState(nil)
			m.run(4 * syncTime)
			m.crash(1)
			for n := range uint64(10) {
				must(t, store.Flip(m.nodes[1].disk, 10+n))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := acceptedByOneAndTwo(t)
			m.partition(1)
			lose(m)
			m.partition()
			m.start(0, 1)
			m.run(time.Minute)
			m.expectState(0, StateNeedsPromote)
			m.start(2)
			if m.awaitSureTerm(0); m.settle(p) != 0 {
				t.Error("updates changed their numbers")
			}
		})
	}
}

func TestAWipedMemberVotesAgainOnceItHasCaughtUp(t *testing.T) {
	m := running(t, twoCamps)
	m.takeover = true
	m.makeSpare(5)
	p := m.publisher('a')
	for _, member := range []int{1, 2} {
		p.publish(100)
		m.wipe(member)
		m.start(member)
	}
	p.publish(100)
	if m.awaitPanel(0, 0, 1, 2); m.status(0).Term.Count != 1 {
		t.Errorf("the post needed a new term\n%s", m)
	}
	m.run(time.Second)
	m.wipe(0)
	m.awaitSureTerm(5)
	p.post = 5
	m.settle(p)
}

func TestThePanelFollowsThePost(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}, {0, 8}})
	p := m.publisher('a')
	for range 3 {
		p.publish(20)
		m.run(time.Second)
		panel := m.status(0).Panel
		m.crash(int(panel[0]), int(panel[1]))
	}
	if p.publish(20); m.status(0).Term.Count != 1 {
		t.Errorf("it needed a new term\n%s", m)
	}
}

func TestQuickerWitnessesTakeThePlaceOfASlowPanel(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}})
	m.start(0, 1, 2, 3, 4)
	m.awaitPanel(0, 1, 2, 3, 4)
	m.startAll()
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		return map[bool][]byte{true: raw}[to > 4 || m.random.IntN(20) == 0]
	}
	p := m.publisher('a')
	if p.publish(1000); m.status(1).Held > 500 {
		t.Errorf("acceptance waited for the slow\n%s", m)
	}
}
