package reading

import "tidecast/internal/base/packet"

// glimpsePackets is the most that Glimpse reads, so that it cannot hold up the node's loop.
const glimpsePackets = 4 * packet.BlockSize

// Place is the packet in which update seq ends, if the node holds that packet.
func (u *Urgent) Place(seq uint64) uint64 { return u.stream.PlaceOf(seq - 1) }

// Glimpse puts together an update that ends in packet n, unless it is long or partly missing. It has nothing fetched.
func (u *Urgent) Glimpse(n uint64, p packet.Packet, end packet.Piece) (packet.Record, bool) {
	left := glimpsePackets
	record, _, ok := u.stream.Bodies.Update(func(n uint64) []byte {
		if left--; left < 0 {
			return nil
		}
		return u.stream.Packet(n)
	}, n, p, end)
	return record, ok
}
