package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// junkBy is pieces of books and ballots under a post's key. The ballots are too old to depose anybody.
func (m *mesh) junkBy(id, count int) (junk [][]byte) {
	thief := m.nodes[id].identity
	notary := message.NewNotary(thief.Site, nil)
	for i := range count {
		if piece := fmt.Appendf(nil, "%020d", i); i%8 > 0 {
			envelope := message.Envelope{Topic: message.TopicBook, Size: uint16(len(piece))}
			junk = append(junk, notary.Sign(thief.SignSecret, envelope, slices.Concat(piece, thief.Post.Appointment)))
		} else {
			junk = append(junk, notary.Sign(thief.SignSecret, message.Ballot{Term: packet.Term{Nonce: uint64(i + 1)}, Holder: thief.ID}, thief.Post.Appointment))
		}
	}
	return junk
}

func (m *mesh) takeJunk(id int, junk [][]byte) {
	m.nodes[id].ledger.learn(m.now, nil, junk...)
	m.nodes[id].step()
}

// stolenWithABook has the first post set a book and publish with it. Spare 5 then leads, and has yet to revoke it.
func stolenWithABook(t *testing.T) (m *mesh, name book.Name, first, second *publisher) {
	m, first = campsWithSpare(t)
	stored, _ := book.Learn(slices.Repeat([]book.Sample{{Text: []byte(`{"gauge":"north","level":12}`)}}, 20))
	name, err := m.nodes[0].ledger.SetBook(m.now, stored)
	must(t, err)
	m.nodes[0].step()
	m.await("the book", time.Minute, func() bool { return m.nodes[4].ledger.Book() == name })
	first.publish(20)
	m.settle(first)
	m.crash(0)
	second = m.leadApart(5, 'b', 20)
	m.settle(first, second)
	return m, name, first, second
}

func TestARevokedKeyAddsFewFacts(t *testing.T) {
	m, _, first, second := stolenWithABook(t)
	m.revokeAt(5, 0)
	m.run(10 * time.Second)
	before := len(m.nodes[1].ledger.facts.All())
	junk := m.junkBy(0, 2*authority.FactsUnnamed)
	m.takeJunk(1, junk)
	m.run(time.Second)
	m.powerLoss(1)
	m.start(1)
	slices.Reverse(junk)
	m.takeJunk(1, junk)
	second.publish(20)
	m.settle(first, second)
	for _, n := range m.nodes[1:] {
		if grown := len(n.ledger.facts.All()) - before; grown != authority.FactsUnnamed {
			t.Errorf("node %d keeps %d more facts", n.id, grown)
		}
	}
	if over := m.nodes[1].ledger.Keys().OverQuota(); len(over) != 1 || over[0].ID != 0 {
		t.Errorf("it names %v", over)
	}
}

// The new node has refused the true facts by the time that the key is revoked, and no link of its is made again.
func TestANewNodeThatAThiefReachedFirstGetsTheOldBook(t *testing.T) {
	longtest.Only(t)
	m, name, first, second := stolenWithABook(t)
	m.partition(4)
	m.wipe(4)
	m.nodes[4].reader = reader{}
	m.start(4)
	if m.takeJunk(4, m.junkBy(0, authority.FactsKept+100)); len(m.nodes[4].ledger.facts.All()) != authority.FactsKept {
		t.Fatalf("it keeps %d facts", len(m.nodes[4].ledger.facts.All()))
	}
	m.unheard = func(to int, kind message.Kind) bool { return to == 4 && kind == message.KindHello } // so the junk stays there
	m.partition()
	if m.run(10 * time.Second); m.status(4).Delivered > 0 || m.nodes[4].ledger.Keys().OverQuota() == nil {
		t.Fatalf("the flood has not kept it from the stream\n%s", m)
	}
	m.revokeAt(5, 0)
	m.settle(first, second)
	if keys := m.nodes[4].ledger.Keys(); keys.Books.Find(name) == nil || keys.OverQuota() != nil {
		t.Errorf("it lacks the book, or still names %v", keys.OverQuota())
	}
}

func TestAPostNearItsQuotaGivesWayToASpare(t *testing.T) {
	longtest.Only(t)
	u := newUnattended(t, 1, 9)
	junk := u.junkBy(0, authority.FactsKept*3/4)
	for _, n := range u.nodes { // as if they had come over years
		n.ledger.facts.AddAll(junk...)
	}
	u.signEnvelope(9, 0, "any news")
	u.awaitSureTerm(9)
	u.work(30 * time.Second)
	if err := u.nodes[0].ledger.Promote(u.now); u.post != 9 || !errors.Is(err, authority.ErrSpent) {
		t.Errorf("the post is %d, and the old one says %v", u.post, err)
	}
}
