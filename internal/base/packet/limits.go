// Package packet is the format of the numbered packets that the mesh moves and the log stores.
package packet

const (
	// Capacity is the most bytes of applications' data in a packet.
	Capacity = 1024
	// MaxOverhead is the most that headers and a signature add to a packet.
	MaxOverhead = 126
	// MaxSize is the longest packet.
	MaxSize = Capacity + MaxOverhead
	// BlockSize is how many packets are mixed, verified and repaired together. Packets are numbered
	// from 0, and packet n is in block n/BlockSize.
	BlockSize = 64
	// MaxUpdate is the longest update in bytes.
	MaxUpdate = 1 << 20
)
