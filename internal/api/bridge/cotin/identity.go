package cotin

import (
	"math/rand/v2"
	"strconv"

	"tidecast/internal/api/bridge"
	"tidecast/internal/base/cot"
)

const numberFile = "cot-in.number"

// ownNumber lets screens tell this folder's events, whose order is sure, from other bridges'. A number that is lost costs only some doubt there.
func ownNumber(b *bridge.Bridge) uint32 {
	if file, err := b.Disk.Open(numberFile, false); err == nil {
		text, _ := bridge.ReadAll(file)
		_ = file.Close()
		if number, err := strconv.ParseUint(string(text), 10, cot.BridgeBits); err == nil && number != 0 {
			return uint32(number)
		}
	}
	number := 1 + rand.Uint32N(1<<cot.BridgeBits-1)
	_ = b.ReplaceFile(numberFile, strconv.AppendUint(nil, uint64(number), 10)) // the spools tell of any trouble with the disk
	return number
}
