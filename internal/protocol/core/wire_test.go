package core

import (
	"testing"

	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/wiretest"
)

// A new party's messages need samples in its own package.
func TestTheWireIsAsRecorded(t *testing.T) {
	samples := wiretest.Samples{
		"ledger": {ledgerParty}, "peers": {peersParty}, "watch": {watchParty}, "uplink": {uplinkParty}, "roll call": {rollCallParty}, "air": {airParty},
		"carrier": {carrierParty}, "heard": {heardParty}, "guard": {guardParty},
	}
	wiretest.EveryKind(t, "Party$", samples)
	samples["waits for all"] = []byte(wire.Added("").WithNumber(waitsForAllTag, 1))
	wiretest.Pin(t, samples)
}
