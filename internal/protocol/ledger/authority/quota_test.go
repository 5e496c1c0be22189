package authority

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// shutOut revokes a member at a node with those facts, and returns what the site signs.
func (a *annals) shutOut(id site.ID, known [][]byte) (signed [][]byte) {
	keys, member := a.keys(known), a.members[id].Member
	signed = append(signed, message.Encode(message.Revocation{}, a.office.Sign(keys.Revocation(member))))
	for _, statement := range a.office.SignInventory(site.Inventory{Key: member.SignKey, Facts: keys.FactsBy(member.SignKey)}) {
		signed = append(signed, message.Encode(message.Inventory{}, statement))
	}
	return signed
}

// flooded has revoked the first post, and has no more room for its key.
func (a *annals) flooded() *Keys {
	a.facts = append(a.facts, a.shutOut(0, a.facts)...)
	for i := range FactsUnnamed {
		a.signEnvelope(message.TopicBook, fmt.Append(nil, i))
	}
	return a.keys(a.facts)
}

// signed is sign for a fact that stays out of the annals.
func (a *annals) signed(id site.ID, fields message.Fields) []byte {
	return a.notary.Sign(a.members[id].SignSecret, fields, a.office.Appoint(a.members[id].Member))
}

func TestFactsOfEveryKindShareAKeysQuota(t *testing.T) {
	a := newAnnals(t)
	roomy, full := a.keys(nil), a.flooded()
	facts := [][]byte{a.notary.Sign(a.members[0].SignSecret, message.Welcome{Highest: 9}, a.members[0].Certificate)}
	for _, fields := range []message.Fields{
		message.Ballot{Term: laterTerm}, message.Opening{Term: laterTerm}, message.Ruling{Serial: 1}, message.Blanket{}, message.Closure{}, message.Adoption{},
		message.Reliance{}, message.Repayment{}, message.Carriage{}, message.MinRate{}, message.RepeatedMinRate{}, message.Namesake{}, message.Envelope{},
		message.Voucher{To: 1}, message.Muster{}, message.RosterPiece{},
	} {
		facts = append(facts, a.signed(0, fields))
	}
	for _, fact := range facts {
		if !roomy.Apply(fact) || full.Apply(fact) {
			t.Errorf("a fact of kind %d is false, or needs no room", message.KindOf(fact))
		}
	}
	if over := full.OverQuota(); len(over) != 1 || over[0].ID != 0 || !full.Apply(a.signed(1, message.Ballot{Term: laterTerm, Holder: 1})) {
		t.Errorf("it names %v, or has no room for another key", over)
	}
}

func TestAFloodDoesNotHideThatATermIsVoid(t *testing.T) {
	misled := packet.Term{Count: 9}
	for name, bid := range map[string]message.Fields{
		"a ballot":                message.Ballot{Term: laterTerm},
		"an opening with no book": OpeningWith(message.Opening{Term: laterTerm}, book.Name{1}),
	} {
		a := newAnnals(t)
		keys := a.flooded()
		keys.Apply(a.signed(1, message.Opening{Term: misled, Holder: 1}))
		if keys.Apply(a.signed(0, bid)) || keys.HasNewRoom {
			t.Errorf("it has room for %s that nothing rests on", name)
		}
		if keys.Apply(a.signed(1, message.Adoption{Term: misled, Source: laterTerm})); !keys.HasNewRoom || !keys.Apply(a.signed(0, bid)) || !keys.Void(misled) {
			t.Errorf("it follows a term that has recovered from %s of the thief's", name)
		}
		if keys.Apply(a.signed(0, message.Opening{Term: laterTerm, First: 1})) {
			t.Errorf("after %s it takes another bid for that term", name)
		}
	}
}

func TestAPostSignsAgainABookThatOnlyAnotherKeyHas(t *testing.T) {
	a, stored := newAnnals(t), bytes.Repeat([]byte("book"), 400)
	a.members[4] = a.members[4].AsSpare(a.members[0])
	_, pieces := book.Cut(stored)
	for _, piece := range pieces {
		a.signEnvelope(message.TopicBook, piece)
	}
	_, own, err := a.keys(a.facts).SignBook(stored)
	if _, again, _ := a.keys(own).SignBook(stored); err != nil || len(own) != len(pieces) || again != nil {
		t.Errorf("of %d pieces it signs %d, and then %d: %v", len(pieces), len(own), len(again), err)
	}
}

// The site's key signs the fuzzed body. Nothing but the very statement counts, and it names just what it was given.
func FuzzInventory(f *testing.F) {
	f.Add([]byte{}, 0)
	f.Add(bytes.Repeat([]byte{7}, 2000), 40)
	f.Fuzz(func(t *testing.T, names []byte, spoilt int) {
		a := newAnnals(t)
		keys := New(a.members[4], message.NewNotary(a.members[0].Site, nil), new(lineage.Tree))
		var given, read []site.FactName
		for ; len(names) >= len(site.FactName{}); names = names[len(site.FactName{}):] {
			given = append(given, site.FactName(names))
		}
		for _, statement := range a.office.SignInventory(site.Inventory{Key: a.members[0].SignKey, Facts: given}) {
			some, err := a.members[4].CheckInventory(statement, nil)
			if read = append(read, some.Facts...); err != nil || len(statement) > site.MaxRevocation || !keys.Apply(message.Encode(message.Inventory{}, statement)) {
				t.Fatalf("a statement of %d bytes is refused: %v", len(statement), err)
			}
			at := int(uint(spoilt) % uint(len(statement)))
			statement[at]++
			if keys.Apply(message.Encode(message.Inventory{}, statement)) || keys.Apply(message.Encode(message.Inventory{}, statement[:at])) {
				t.Fatal("a spoilt statement counts")
			}
		}
		if !slices.Equal(given, read) {
			t.Errorf("it names %d facts of %d", len(read), len(given))
		}
	})
}
