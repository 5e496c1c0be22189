package authority

import (
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Two spares each open a term on the post's, and are revoked. The post rules on one, and the other on itself.
func TestTheSameFactsGiveTheSameAuthorityInAnyOrder(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	office, err := site.NewAuthority(random)
	if err != nil {
		t.Fatal(err)
	}
	members, err := office.Enrol(random, []string{"post", "good", "stolen", "tablet"})
	if err != nil {
		t.Fatal(err)
	}
	notary := message.NewNotary(members[0].Site, nil)
	sign := func(id int, fields message.Fields) []byte {
		return notary.Sign(members[id].SignSecret, fields, office.Appoint(members[id].Member))
	}
	first, good, stolen := packet.Term{Count: 1, Nonce: 1}, packet.Term{Count: 8, Nonce: 2}, packet.Term{Count: 9, Nonce: 3}
	facts := [][]byte{
		sign(0, message.Opening{Term: first}),
		sign(1, message.Opening{Term: good, Parent: first, Holder: 1, First: 5}),
		sign(2, message.Opening{Term: stolen, Parent: first, Holder: 2, First: 5}),
		message.Encode(message.Revocation{}, office.Sign(site.Revocation{ID: 1, Key: members[1].SignKey})),
		message.Encode(message.Revocation{}, office.Sign(site.Revocation{ID: 2, Key: members[2].SignKey})),
		sign(0, message.Blanket{Term: good, Publish: true}),
		New(members[0], notary, new(lineage.Tree)).SignAdmission(message.Ruling{Term: good, Serial: 1, Publish: true, Packets: 6}, Admission{})[0],
		sign(0, message.Blanket{Term: good}),
		sign(2, message.Blanket{Term: stolen, Publish: true}),
		sign(0, message.MinRate{Term: first, Rate: 50, Set: true}),
		sign(0, message.MinRate{Term: first, Serial: 1, Rate: 80, Set: true}),
		sign(2, message.MinRate{Term: first, Serial: 2, Rate: 900, Set: true}),
		sign(2, message.MinRate{Term: stolen, Rate: 900, Set: true}),
	}
	unappointed := notary.Sign(members[3].SignSecret, message.Blanket{Term: stolen, Publish: true}, office.Appoint(members[0].Member))
	for range 50 {
		var tree lineage.Tree
		keys, order := New(members[3], notary, &tree), rand.New(random).Perm(len(facts))
		for _, i := range order {
			if !keys.Apply(facts[i]) || keys.Apply(unappointed) {
				t.Fatalf("in the order %v, fact %d was refused, or a false one taken", order, i)
			}
		}
		if tree.Newest().ID() != first || keys.Ballot.Term != first || len(keys.Suspects()) != 2 {
			t.Fatalf("in the order %v, it follows %v and has promised %v", order, tree.Newest().ID(), keys.Ballot.Term)
		}
		if word := keys.MinRate(); word.Rate != 80 {
			t.Fatalf("in the order %v, the minimum rate is %+v", order, word)
		}
		if tree.Withholds(first, 5) || tree.Withholds(good, 5) || !tree.Withholds(stolen, 5) {
			t.Fatalf("in the order %v, the wrong updates are withheld", order)
		}
	}
}
