package rollcall

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/wiretest"
)

func (r *rig) sampleSheet() sheet {
	id := sheetID{Order: packet.Name{1}, Term: packet.Term{Count: 2, Nonce: 3}, Part: 4, Kind: whoReceived}
	return r.nodes[0].signSheet(r.stream.post.SignSecret, sheet{sheetHeading: sheetHeading{sheetID: id, Keys: 5, Place: packet.Origin{Seq: 6}}, members: big.NewInt(7)})
}

func TestTheWireIsAsRecorded(t *testing.T) {
	r, via := newRig(t), new(relay)
	one := r.acknowledgement(1, 1, 1)
	via.enqueue(0, 0, one)
	made := call{heading{Epoch: 1, Serial: 2, Known: 3, LinkKey: [32]byte{4}}, []question{{number: 5, name: packet.Name{6}, seq: 7, from: 8, to: 10}}, false}
	samples := wiretest.Samples{
		"call": r.nodes[0].signCall(r.stream.post.SignSecret, made), "receipts": via.fillBatch(), "sheet": r.sampleSheet().raw,
		"times": r.timesSheet(ledger.Name{1}, 1<<30, r.nodes[1].Identity.Member, r.nodes[2].Identity.Member).raw, "proofs": {kindProofs}, "saved": {kindSaved},
	}
	wiretest.EveryKind(t, "^kind[A-Z]", samples)
	wiretest.Pin(t, samples)
}

// extend signs a message of the post's again, with added fields.
func (r *rig) extend(domain string, signed []byte) []byte {
	return r.nodes[0].sign(r.stream.post.SignSecret, domain, wire.Extend(signed[:len(signed)-ed25519.SignatureSize], wiretest.Unknown))
}

func TestCallsAndSheetsReadTheSameWithAddedFields(t *testing.T) {
	r := newRig(t)
	want, _ := readCall(r.signed)
	signed := r.extend(callDomain, r.signed)
	if got, sound := readCall(signed); !sound || !reflect.DeepEqual(got, want) || !r.nodes[1].signedByPost(signed) {
		t.Errorf("%+v arrived as %+v", want, got)
	}
	s := r.sampleSheet()
	signed = r.extend(sheetDomain, s.raw)
	if got, sound := r.nodes[1].openSheet(signed); !sound || got.sheetHeading != s.sheetHeading || got.members.Cmp(s.members) != 0 || !bytes.Equal(got.raw, signed) {
		t.Errorf("%+v arrived as %+v", s, got)
	}
}

func TestAReceiptWithAddedFieldsCrossesARelayAndCounts(t *testing.T) {
	r, via := newRig(t), new(relay)
	tablet := r.nodes[1]
	words := append(wire.AppendID(nil, 1, wiretest.Unknown), r.acknowledgement(1, 1, 1).words()[1:]...)
	tag := tablet.prove(tablet.sharedKey(r.stream.post.LinkKey), words).tag()
	for one := range readReceipts(slices.Concat(words, tag[:], r.acknowledgement(2, 2, 2).raw)) {
		via.enqueue(0, 0, one)
	}
	for one := range readReceipts(via.fillBatch()[1:]) {
		r.caller.take(one)
	}
	if len(r.listed()) != 2 {
		t.Errorf("the post lists %v", r.listed())
	}
}
