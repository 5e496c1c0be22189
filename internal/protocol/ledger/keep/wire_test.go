package keep

import (
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/wiretest"
)

func TestTheWireIsAsRecorded(t *testing.T) {
	wiretest.Pin(t, wiretest.Samples{
		"runs":  encodeRuns(store.Spans{{From: 0, To: 128}, {From: 192, To: 500}}, 64, runsRoom),
		"keeps": []byte(keepsField(stretch.Stretch{Branch: packet.Term{Count: 1, Nonce: 2}, From: 3, To: 4})),
	})
}
