package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// The only mark of the last updates is from a term that has lost, and no post is left to make another.
func TestAMarkThatOvertakesTheOpeningOfALosingTermCounts(t *testing.T) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	p := m.publisher('a')
	p.publish(10)
	m.settle(p)
	m.unheard = func(to int, kind message.Kind) bool { return kind == message.KindMark && to >= 3 }
	p.publish(10)
	m.run(time.Second)
	m.partition(3, 4, 5)
	m.crash(0)
	m.start(0)
	m.promote(5)
	p.publish(1)
	m.run(10 * time.Second)
	m.crash(0, 5)

	l, proofs := m.nodes[4].ledger, m.nodes[1].ledger.View().Proofs()
	if lost := m.nodes[1].ledger.mark.Term; l.Delivered() != 10 || !l.term.Term.After(lost) || l.terms.Find(lost) != nil {
		t.Fatalf("node 4 should be in a later term than the mark, and know of neither\n%s", m)
	}
	l.heardMark(m.now, l.neighbours[0], proofs[len(proofs)-1])
	for _, fact := range proofs[:len(proofs)-1] {
		l.Adopt(m.now, fact)
	}
	if l.Delivered() != 20 {
		t.Errorf("node 4 delivers %d updates of 20", l.Delivered())
	}
}
