package message

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/wiretest"
)

var (
	term, parent = packet.Term{Count: 0x11, Nonce: 0x12}, packet.Term{Count: 0x13, Nonce: 0x14}
	panelID      = PanelID{Term: term, Serial: 0x15}
	secret       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	notary       = NewNotary([16]byte{1}, nil)
)

// example is a message with something different in every field. read is Decode for its kind.
type example struct {
	fields Fields
	read   func(raw []byte) (Fields, []byte, bool)
}

func of[T Fields](fields T) example {
	return example{fields, func(raw []byte) (Fields, []byte, bool) { return Decode[T](raw) }}
}

func (e example) encode(added wire.Added, tail []byte) []byte {
	if e.fields.Kind().signatureSize() == 0 {
		return Encode(With(e.fields, added), tail)
	}
	return notary.Sign(secret, With(e.fields, added), tail)
}

var examples = []example{
	of(Ballot{Term: term, Holder: 1}),
	of(plainOpening{Term: term, Parent: parent, Holder: 1, First: 2, Before: 3}),
	of(Opening{Term: term, Parent: parent, Holder: 1, First: 2, Before: 3, Sure: true}),
	of(Revocation{}),
	of(Inventory{}),
	of(Claim{Serial: 1, Round: Round{Term: term, Count: 2}}),
	of(Settlement{Round: Round{Term: term, Count: 1}, Packets: 2, Damage: 3, Stuck: true}),
	of(Hello{Facts: [16]byte{1}}),
	of(Mark{Term: term, Packets: 1}),
	of(Duty{Term: term, Serial: 1, Reach: 2, Beat: Beat{Count: 3, Hurried: true}}),
	of(Receipt{Term: term, Held: 1, Marked: 2, Echo: 3, Disk: 4}),
	of(Relayed{Nonce: 1, Echo: 2, Witness: 3, Held: 4, Unmarked: 5}),
	of(Call{Term: parent, Round: 1, Start: 2, InTerm: true, Bidder: 3, Panel: panelID}),
	of(Answer{Poll: term, Term: parent, Voter: 1, Round: 2, Packets: 3, More: true, Life: 4, Disk: 5, Traits: Briefed | Upgraded, Lease: 6}),

	of(Panel{PanelID: panelID}),
	of(Seat{PanelID: panelID, Voter: 1, Disk: 2}),
	of(Canvass{Spare: 1, Disk: 2, Round: 3, Promised: term, Standby: true, Member: true}),
	of(Consent{Spare: 1, Round: 2, Voter: 3, Disk: 4, Links: 5, Holder: true}),
	of(Second{ID: 1, Disk: 2}),
	of(Briefing{For: 1, Round: 2, Panel: panelID, Marked: 3}),

	of(Floor{Epoch: 1, Packet: 2, Frontier: 3, Serial: 4, Pressing: true}),
	of(Trail{Term: term, From: 1, Round: 2, Stage: 3, Start: 4, End: 5, Cost: 6, Trip: 7, Path: 8, Below: 9}),
	of(Order{Term: term, From: 1, Start: 2, Packets: 3, Cost: 4, Serial: 5, Priority: -1}),
	of(Parcel{Term: term, Number: 1, Padding: 2}),
	of(Refusal{Term: term, Start: 1}),
	of(Withdrawal{Term: term, Start: 1, Packets: 2, Serial: 3}),
	of(Lack{Term: term, From: 1, Round: 2, Below: 3, Next: 4}),
	of(Remains{Term: term, Start: 1, Packets: 2, Sum: [32]byte{3}}),
	of(Complaint{Term: term, From: 1, Cost: 2}),

	of(Appointment{}),
	of(Blanket{Term: term, Publish: true}),
	of(Ruling{Term: term, Serial: 2, Publish: true, Packets: 3, Updates: 4}),
	of(Sighting{Term: term, Packets: 1, Updates: 2}),
	of(Adoption{Term: term, Source: parent}),
	of(Muster{Highest: 1}),
	of(Closure{Key: [32]byte{1}}),
	of(Reliance{Term: term, By: 1, Key: [32]byte{2}, Ruling: site.Digest{3}}),
	of(Namesake{Revoked: [32]byte{1}, ID: 2, Key: [32]byte{3}}),
	of(Carriage{Source: term, Updates: 1}),
	of(Enrolment{}),
	of(RosterPiece{First: true, Size: 2, Next: [32]byte{3}}),
	of(Welcome{Highest: 2, Waived: true}),

	of(Roll{Round: 1}),
	of(Holding{Epoch: 7, ID: 3, Round: 4, Old: 5, Room: 6, Misses: OtherMember}),
	of(Challenge{Epoch: 1, ID: 2, Round: 3, Segment: 4}),
	of(Proof{Epoch: 1, ID: 2, Round: 3, Segment: 4}),
	of(Plea{Epoch: 1, Branch: term, Round: 2, Segment: 3}),
	of(Custody{Epoch: 1, Branch: term, Round: 2, Segment: 3}),

	of(Debt{Updates: 1}),
	of(Repayment{Term: term, Branch: parent, From: 1, To: 2, Updates: 3}),
	of(MinRate{Term: term, Serial: 2, Rate: 3, Set: true}),
	of(RepeatedMinRate{MinRate: MinRate{Term: term, Serial: 2, Rate: 3, Set: true}, GivenIn: parent}),

	of(Envelope{Topic: 1, Needs: 2, Size: 3}),
	of(Voucher{Term: term, From: 1, To: 2, Sums: 3}),
}

func TestTheWireIsAsRecorded(t *testing.T) {
	samples := wiretest.Samples{"kind 007 with its usual tail": of(Mark{Term: term, Packets: 1}).encode("", MarkTail(2, 3))}
	for _, e := range examples {
		samples[fmt.Sprintf("kind %03d", e.fields.Kind())] = e.encode("", []byte("tail"))
	}
	wiretest.EveryKind(t, "^Kind[A-Z]", samples)
	samples["added fields"] = examples[0].encode(wiretest.Unknown, []byte("tail"))
	wiretest.Pin(t, samples)
}

func TestEveryMessageReadsTheSameWithAddedFields(t *testing.T) {
	for _, e := range examples {
		for _, tail := range [][]byte{nil, MarkTail(2, 3), []byte("another tail")} {
			raw := e.encode(wiretest.Unknown, tail)
			fields, got, ok := e.read(raw)
			if kind := e.fields.Kind(); kind.isStatement() {
				if ok {
					t.Errorf("anybody can add a field to a %T", fields)
				}
			} else if !ok || fields != e.fields || !bytes.Equal(got, tail) || KindOf(raw) != kind || AddedTo(raw) != wiretest.Unknown {
				t.Errorf("%+v and %x arrived as %+v and %x: %v", e.fields, tail, fields, got, ok)
			}
		}
	}
}

func TestASignatureCoversAddedFields(t *testing.T) {
	key, plain, extended := secret.Public().(ed25519.PublicKey), examples[0].encode("", nil), examples[0].encode(wiretest.Unknown, nil)
	_, body := wire.Open(extended)
	if !notary.Check(key, extended) || notary.Check(key, wire.Extend(plain, wiretest.Unknown)) || notary.Check(key, append(plain[:1], body...)) {
		t.Error("a relay can add a field, or take one away")
	}
}

func FuzzDecode(f *testing.F) {
	for _, e := range examples {
		f.Add(e.encode(wiretest.Unknown, MarkTail(2, 3)))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		for _, e := range examples {
			fields, tail, ok := e.read(raw)
			if ok && (fields.Kind() != KindOf(raw) || !bytes.HasSuffix(raw[:len(raw)-fields.Kind().signatureSize()], tail)) {
				t.Errorf("read %+v and %x", fields, tail)
			}
		}
	})
}
