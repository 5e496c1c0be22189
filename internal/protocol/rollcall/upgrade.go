package rollcall

import "tidecast/internal/base/packet"

// placedFormat is the book of the fifth release, which named an order by its first place.
const placedFormat = 2

type placedEntry struct {
	First, Place packet.Origin
	Likeness     [8]byte
	State        State
}

func upgradeEntries(saved []byte) (entries []entry) {
	for _, old := range decodeAll[placedEntry](saved) {
		entries = append(entries, entry{Name: packet.NameByPlace(old.First), First: old.First, Place: old.Place, State: old.State})
	}
	return entries
}
