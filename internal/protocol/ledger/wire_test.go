package ledger

import (
	"encoding/binary"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/testkit/ledgertest"
	"tidecast/internal/testkit/wiretest"
)

// Package message has the fixed fields. These are the tails.
func TestTheWireIsAsRecorded(t *testing.T) {
	term, keys := packet.Term{Count: 1, Nonce: 2}, ledgertest.Site(t, 2)[0].Keys
	me, id := keys.Me(), message.PanelID{Term: term, Serial: 3}
	fixed := func(value any) []byte {
		raw, err := binary.Append(nil, binary.BigEndian, value)
		must(t, err)
		return raw
	}
	envelope, err := keys.SignEnvelope(authority.Envelope{Topic: 1, Needs: 1, Body: []byte("body")})
	must(t, err)
	wiretest.Pin(t, wiretest.Samples{
		"certificate": me.Certificate,
		"appointment": keys.Appointment,
		"revocation": me.Post.Authority().Sign(site.Revocation{
			ID: 1, Name: "boat", Key: me.SignKey, Known: []packet.Term{term}, Rulings: []site.Digest{{4}}, Cutoff: &site.Cutoff{Term: term, Packets: 5},
		}),
		"inventory": me.Post.Authority().SignInventory(site.Inventory{Key: me.SignKey, Facts: []site.FactName{{4}, {5}}})[0],
		"ballot":    keys.SignBallot(term),
		"welcome":   keys.WaiveWelcome(9),
		"carriage":  keys.SignCarriage(authority.Carriage{Carriage: message.Carriage{Source: term, Updates: 3}, Last: packet.Origin{Term: term, Seq: 4}}),
		"envelope":  envelope,
		"stretches": stretch.Set{{Branch: term, From: 3, To: 4}}.Encode(stretch.Size),
		"ruling": keys.SignAdmission(message.Ruling{Term: term, Publish: true}, authority.Admission{
			First: 3, Gaps: stretch.Set{{Branch: term, From: 4, To: 5}}, Checked: stretch.Set{{Branch: term, From: 6, To: 70}},
			SumAt: func(n uint64) authority.Sum { return authority.Sum{byte(n)} },
		})[0],
		"panel":   panel.Panel{Members: panel.Members{{ID: 1, Disk: 2, Key: [32]byte{3}}}, Heirs: panel.Lives{{ID: 4, Disk: 5}}}.Encode(),
		"caveat":  fixed(message.Caveat{Panel: id, Bidder: message.Bidder{Term: term, ID: 4, Disk: 5, Second: message.Second{ID: 6, Disk: 7}}}),
		"clock":   fixed(message.Clock{UnixMilli: 1, Steps: 2}),
		"hearsay": fixed(hearsay{ID: 1, Room: 2}),
	})
}
