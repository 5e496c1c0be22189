package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
)

// promotedInAPowerCut has node 5 promoted after update 10, while the post and its witnesses are off. It accepts ten more.
func promotedInAPowerCut(t *testing.T) *mesh {
	m := running(t, twoCamps)
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(5 * time.Second)
	m.crash(0, 1, 2)
	m.promote(5)
	east.post = 5
	east.publish(10)
	return m
}

// hearBack has a post hear from some members for 10 s.
func (m *mesh) hearBack(post int, ids ...int) {
	for range 10 {
		m.nodes[post].ledger.NoteBack(m.now, func(id site.ID) bool {
			return slices.ContainsFunc(ids, func(i int) bool { return m.nodes[i].identity.ID == id })
		})
		m.nodes[post].step()
		m.run(time.Second)
	}
}

func TestABareNumberIsServedOnceNothingCanHaveBeenStranded(t *testing.T) {
	for _, back := range [][]int{{0, 1, 2}, {1, 2}} {
		m := promotedInAPowerCut(t)
		m.hearBack(5)
		m.expectSentBack(15, 10, false, 3, 4)
		m.start(back...)
		m.hearBack(5, back...)
		m.powerLoss(4)
		m.start(4)
		m.run(5 * time.Second)
		m.expectServed(15, 1, 2, 3, 4, 5)
	}
}

func TestRevokingItsWitnessesDoesNotAnswerForAFormerPost(t *testing.T) {
	m := promotedInAPowerCut(t)
	m.revokeAt(5, 1)
	m.revokeAt(5, 2)
	for range 2 { // a new poll forgets the revoked
		m.hearBack(5)
		if got := m.nodes[5].ledger.View().Unheard(); len(got) != 1 || got[0].ID != site.PostID {
			t.Errorf("the post awaits %v", got)
		}
		m.expectSentBack(15, 10, false, 3, 4)
		m.crash(5)
		m.start(5)
		m.run(10 * time.Second)
	}
	m.revokeAt(5, 0)
	m.hearBack(5)
	if got := m.nodes[5].ledger.View().Unheard(); len(got) != 0 {
		t.Errorf("the post awaits %v, though all are revoked", got)
	}
	m.expectSentBack(15, 10, false, 3, 4)
}

func TestTheOldPostsReturnSaysNothingOfAnotherPromotion(t *testing.T) {
	s := threeIslands(t)
	for _, spare := range []int{6, 3} {
		s.takeOver(spare)
		s.publishAt(spare, 5)
	}
	listen := func(isBack func(site.ID) bool) TermID {
		for range 30 {
			for _, n := range s.nodes {
				n.ledger.NoteBack(s.now, isBack)
				n.step()
			}
			s.run(time.Second)
		}
		return s.nodes[4].ledger.View().UntoldPromotion()
	}
	s.partition(6, 7, 8)
	if listen(func(id site.ID) bool { return id < 6 }).IsZero() {
		t.Error("a tablet takes its record for whole while the third island is away")
	}
	s.partition()
	if untold := listen(func(site.ID) bool { return true }); !untold.IsZero() {
		t.Errorf("with all back, a tablet still doubts %v", untold)
	}
}
