package site

import (
	"slices"

	"tidecast/internal/base/packet"
)

// MeaningOf is the same for addresses that differ only in the order and spelling of their names.
func MeaningOf(to packet.Address) packet.Address {
	keys := to.Names()
	for i, name := range keys {
		keys[i] = AddressKey(name)
	}
	slices.Sort(keys)
	return packet.To(slices.Compact(keys)...)
}
