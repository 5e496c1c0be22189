package authority

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

func TestARulingOfAnyShapeNamesEachPacketThatItAdmits(t *testing.T) {
	term := packet.Term{Count: 2, Nonce: 2}
	honest := func(n uint64) []byte { return binary.AppendUvarint(nil, n) }
	for seed := range uint64(MostGaps + 1) {
		a, random := newAnnals(t), rand.New(rand.NewPCG(seed, 0))
		all := stretch.Stretch{Branch: term, From: random.Uint64N(200), To: 4000 + random.Uint64N(2000)}
		var gaps stretch.Set
		for i := range seed {
			gaps = gaps.With(stretch.Stretch{Branch: term, From: 300 + 50*i, To: 301 + 50*i + random.Uint64N(40)})
		}
		a.sign(1, message.Opening{Term: term, Holder: 1})
		a.facts = append(a.facts, message.Encode(message.Revocation{}, a.office.Sign(site.Revocation{ID: 1, Key: a.members[1].SignKey})))
		rulings := New(a.members[0], a.notary, new(lineage.Tree)).SignAdmission(message.Ruling{Term: term, Serial: 1, Publish: true, Packets: all.To},
			Admission{First: all.From, Gaps: gaps, Checked: stretch.Set{all}.Minus(gaps), SumAt: func(n uint64) Sum { return SumOf(honest(n)) }})
		for _, raw := range rulings {
			if len(raw) > control.MaxMessage {
				t.Fatalf("seed %d: a ruling has %d bytes", seed, len(raw))
			}
		}
		terms := a.keys(append(a.facts, rulings...)).tree
		for start := uint64(0); start < all.To; start += packet.BlockSize {
			n := start + random.Uint64N(min(packet.BlockSize, all.To-start))
			inGap := gaps.Reach(term, n) > n
			if unproven, swapped := terms.Unproven(term, start, honest); swapped || (unproven.Reach(term, n) > n) != inGap {
				t.Fatalf("seed %d: of the true block at %d, %v is unproven", seed, start, unproven)
			}
			unproven, swapped := terms.Unproven(term, start, func(at uint64) []byte {
				if at == n {
					return []byte("a thief's")
				}
				return honest(at)
			})
			if n >= all.From && (unproven.Reach(term, n) == n || swapped == inGap) {
				t.Fatalf("seed %d: packet %d can be swapped", seed, n)
			}
		}
	}
}

func FuzzSums(f *testing.F) {
	f.Add([]byte{0}, uint64(0))
	f.Add(append(make([]byte, 40), 1), uint64(64))
	f.Fuzz(func(t *testing.T, tail []byte, n uint64) {
		if _, s, _ := cutSums(tail); s != nil {
			if piece, _, ok := s.in(packet.Term{}, packet.BlockStart(n)); ok && piece.To-piece.From > packet.BlockSize {
				t.Errorf("%v is more than a block", piece)
			}
		}
	})
}

func TestTheLongestRevocationFitsAMessageAndReadsBack(t *testing.T) {
	a := newAnnals(t)
	for _, cutoff := range []*site.Cutoff{nil, {Term: packet.Term{Count: 3, Nonce: 4}, Packets: 5}} {
		want := site.Revocation{
			ID: 1, Key: a.members[1].SignKey, Name: strings.Repeat("n", site.MaxName), Numbers: site.ID(len(a.members)), Cutoff: cutoff, Unsure: cutoff == nil,
			Known: make([]packet.Term, site.MaxKnownTerms), Rulings: make([]site.Digest, site.MaxKnownRulings),
		}
		statement := a.office.Sign(want)
		got, err := a.members[4].CheckRevocation(statement, nil)
		if err != nil || !reflect.DeepEqual(got, want) || len(message.Encode(message.Revocation{}, statement)) > control.MaxMessage {
			t.Errorf("%d bytes read as %+v, %v", len(statement), got, err)
		}
	}
}
