package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// A tablet's messages are true here, but for the one that is fuzzed. Whatever that says, the others
// must go on to deliver exactly what is published.
func FuzzHeard(f *testing.F) {
	seed := running(f, triangle).nodes[1].ledger
	term := seed.term.Term
	for _, fields := range []message.Fields{
		message.Ballot{Term: term}, message.Opening{Term: term}, message.Revocation{}, message.Inventory{}, message.Claim{Serial: 1, Round: message.Round{Term: term}},
		message.Settlement{Round: message.Round{Term: term, Count: 1}}, message.Hello{}, message.Mark{Term: term, Packets: 99},
		message.Duty{Term: term, Serial: 9, Reach: 200}, message.Receipt{Term: term, Held: 5, Marked: 9},
		message.Relayed{Nonce: uint32(term.Nonce), Witness: 2, Held: 9}, message.Call{Term: term, Round: 9},
		message.Answer{Poll: term, Voter: 1}, message.Panel{PanelID: message.PanelID{Term: term, Serial: 9}},
		message.Seat{PanelID: seed.clerk.Newest().ID, Voter: 1, Disk: seed.state.Disk}, message.Canvass{Spare: 1, Round: 9, Promised: term}, message.Consent{Round: 9, Voter: 1},
		message.Floor{Epoch: term.Nonce, Serial: 9, Packet: 1 << 63, Pressing: true}, message.Holding{Epoch: term.Nonce, ID: 2, Round: 9, Room: 9},
		message.Holding{Epoch: term.Nonce, ID: 2, Round: 9, Misses: message.OtherMember}, message.Roll{Round: 1<<32 - 1}, message.Ruling{Term: term},
		message.Trail{Term: term, From: 99, Round: 9, Start: 99, End: 1 << 63}, message.Order{Term: term, Packets: 1<<64 - 1},
		message.Parcel{Term: term, Number: 5}, message.Refusal{Term: term}, message.Complaint{Term: term, From: 99, Cost: 9}, message.Welcome{Highest: 9},
	} {
		signed := seed.notary.Sign(seed.me.SignSecret, fields, nil)
		for _, raw := range [][]byte{message.Encode(fields, nil), signed, append(signed, 1)} {
			f.Add(raw)
		}
	}
	f.Add(seed.state.Panel)
	f.Fuzz(func(t *testing.T, raw []byte) {
		m := running(t, triangle)
		p := m.publisher('a')
		p.publish(5)
		for _, id := range []int{0, 2} {
			m.nodes[id].ledger.Heard(m.now, control.Port(1), raw)
			m.nodes[id].ledger.Put(m.now, m.nodes[id].ledger.Missing(0), raw)
			m.nodes[id].step()
		}
		m.run(100 * time.Millisecond)
		p.publish(5)
		m.settle(p)
	})
}

// A thief with the post's key signs the fuzzed piece. It may neither give a false count, nor spoil the true roster.
func FuzzRosterPiece(f *testing.F) {
	const members, listed = 40, 4
	office, identities := testSite(f, members)
	notary := message.NewNotary(identities[0].Site, nil)
	post := authority.New(identities[0], notary, &lineage.Tree{})
	honest := post.SignRosterPieces(office.SignedRoster())
	for _, raw := range honest {
		piece, tail, _ := message.Decode[message.RosterPiece](raw)
		f.Add(piece.First, int16(0), piece.Next[:], tail[:piece.Size])
		f.Add(true, int16(0), []byte{}, tail[:piece.Size/2])
		f.Add(true, int16(-1), []byte{}, []byte{})
	}
	f.Fuzz(func(t *testing.T, first bool, sizeError int16, next, data []byte) {
		spare := authority.New(identities[1], notary, &lineage.Tree{})
		spare.SetRoster(office.Roster()[:listed])
		piece := message.RosterPiece{First: first, Size: uint16(len(data) + int(sizeError))}
		copy(piece.Next[:], next)
		spare.Apply(message.Encode(piece, data))
		spare.Apply(post.Sign(piece, slices.Concat(data, post.Appointment)))
		for _, raw := range honest {
			spare.Apply(raw)
		}
		if spare.Unlisted() != members-listed {
			t.Errorf("it counts %d late tablets", spare.Unlisted())
		}
	})
}
