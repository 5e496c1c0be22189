package ledger

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/ledger/notices"
)

// touch stands in for the post's stamps, which this mesh does not carry.
func (n *node) touch() Touch {
	m := n.mesh
	for _, post := range m.nodes {
		if l := post.ledger; l != nil && m.cut[post.id] == m.cut[n.id] && l.Confirmed(m.now) && l.Epoch() == n.ledger.Epoch() {
			return Touch{Live: true, Old: l.mark.packets}
		}
	}
	return Touch{}
}

func (n *node) place(place *Latest) (Cursor, bool) {
	cursor, placed, err := n.ledger.Start(n.mesh.now, place, n.touch())
	must(n.mesh.t, err)
	return cursor, placed
}

func TestAPlaceThatIsFixedStaysThroughABreak(t *testing.T) {
	m := running(t, chain)
	p, tablet, place := m.publisher(1), m.nodes[4], new(Latest)
	p.publish(10)
	m.settle(p)
	tablet.place(place)
	m.partition(4)
	p.publish(200)
	m.partition()
	m.settle(p)
	if cursor, placed := tablet.place(place); !placed || cursor.Seq != 10 {
		t.Errorf("the place has moved from 10 to %d", cursor.Seq)
	}
}

func TestACutOffTabletPlacesItsReaderAfterEvenAShortBacklog(t *testing.T) {
	m := running(t, chain)
	p, tablet, place := m.publisher(1), m.nodes[4], new(Latest)
	p.publish(1)
	m.settle(p)
	m.partition(4)
	p.publish(5)
	if cursor, placed := tablet.place(place); placed {
		t.Fatalf("out of touch, it places the reader at %d", cursor.Seq)
	}
	m.partition()
	tablet.place(place)
	p.publish(1)
	m.settle(p)
	if cursor, placed := tablet.place(place); !placed || cursor.Seq != 6 {
		t.Errorf("it places the reader at %d, and not at 6", cursor.Seq)
	}
}

func TestAReaderIsToldOfATermThatDoesNotComeOnlyWhereAnotherPostWorks(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(2 * facts.Quiet)
	west, east := m.nodes[1].ledger, m.nodes[4].reader.cursor
	if got, err := west.Read(east, 1, nil); len(got) > 0 || err != nil || !west.Outruns(east) {
		t.Fatalf("the west answers the east's cursor with %v, %v", got, err)
	}
	must(t, west.AwaitTerm(m.now, east, Touch{Live: true}))
	m.run(notices.UnknownPatience + time.Second)
	must(t, west.AwaitTerm(m.now, east, Touch{}))
	notice, told := errors.AsType[*UnknownTermError](west.AwaitTerm(m.now, east, Touch{Live: true}))
	if !told || notice.Resume.Seq != 0 || west.Outruns(notice.Resume) {
		t.Errorf("the notice is %+v", notice)
	}
}

func TestAReaderAtTheEndOfACutOffTabletsLogIsSaidToWait(t *testing.T) {
	m := running(t, chain)
	p := m.publisher(1)
	p.publish(10)
	m.settle(p)
	m.partition(4)
	p.publish(3000)
	m.nodes[4].ledger.Adopt(m.now, m.nodes[0].ledger.state.Mark)
	if m.run(5 * time.Second); m.status(4).Wait.First != 11 {
		t.Errorf("its status does not say what the reader waits for\n%s", m)
	}
}
