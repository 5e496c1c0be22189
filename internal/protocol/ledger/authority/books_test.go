package authority

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

func (a *annals) signEnvelope(topic message.Topic, body []byte) {
	tail := slices.Concat(body, a.office.Appoint(a.members[0].Member))
	a.facts = append(a.facts, a.notary.Sign(a.members[0].SignSecret, message.Envelope{Topic: topic, Size: uint16(len(body))}, tail))
}

func someBook() (book.Name, [][]byte) {
	samples := make([]book.Sample, 8)
	for field := range 100 {
		for i := range samples {
			samples[i].Text = fmt.Appendf(samples[i].Text, `"%c%c":%d,`, 'a'+field/10, 'k'+field%10, field*i)
		}
	}
	stored, _ := book.Learn(samples)
	return book.Cut(stored)
}

var firstTerm, bookedTerm, laterTerm = packet.Term{Count: 1}, packet.Term{Count: 2}, packet.Term{Count: 3}

func (a *annals) openThreeTerms(name book.Name) {
	a.sign(0, message.Opening{Term: firstTerm})
	a.sign(0, OpeningWith(message.Opening{Term: bookedTerm, Parent: firstTerm, First: 5}, name))
	a.sign(0, message.Opening{Term: laterTerm, Parent: bookedTerm, First: 9})
}

func TestNoHistoryIsKnownWithoutAllItsBooks(t *testing.T) {
	a, random := newAnnals(t), rand.New(rand.NewPCG(1, 1))
	name, pieces := someBook()
	for _, piece := range pieces {
		a.signEnvelope(message.TopicBook, piece)
	}
	if a.openThreeTerms(name); len(pieces) < 2 {
		t.Fatalf("the book has %d pieces", len(pieces))
	}
	for range 50 {
		random.Shuffle(len(a.facts), func(i, j int) { a.facts[i], a.facts[j] = a.facts[j], a.facts[i] })
		keys := a.keys(nil)
		for i, fact := range a.facts {
			if !keys.Apply(fact) {
				t.Fatal("a fact is refused, so it would not be passed on")
			}
			if keys.Terms().Find(bookedTerm) != nil && keys.Books.Find(name) == nil || (keys.Terms().Find(laterTerm) != nil) != (i == len(a.facts)-1) {
				t.Fatalf("after %d of %d facts the newest term is %v", i+1, len(a.facts), keys.Terms().Newest().ID())
			}
		}
		if keys.BookOf(bookedTerm) != name || keys.BookOf(laterTerm) != (book.Name{}) {
			t.Fatal("a term has another's book")
		}
	}
}

func TestAThiefWithItsSignersKeyCannotSpoilABook(t *testing.T) {
	a := newAnnals(t)
	name, pieces := someBook()
	for i := range 2 * envelopesSigned {
		a.signEnvelope(60_000, fmt.Append(nil, i))
	}
	for _, piece := range pieces {
		a.signEnvelope(message.TopicBook, append(slices.Clone(piece), 0))
		a.signEnvelope(message.TopicBook, piece)
	}
	if a.openThreeTerms(name); a.keys(a.facts).Terms().Newest().ID() != laterTerm {
		t.Error("the terms after the book's are unknown")
	}
}

func TestNoTermOpensWithAMalformedBook(t *testing.T) {
	a := newAnnals(t)
	name, pieces := book.Cut([]byte("no book"))
	a.signEnvelope(message.TopicBook, pieces[0])
	if a.openThreeTerms(name); a.keys(a.facts).Terms().Newest().ID() != firstTerm {
		t.Error("its term is known")
	}
}
