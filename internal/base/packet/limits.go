// Package packet is the format of the numbered packets that the mesh moves and the log stores.
package packet

const (
	// Capacity is the most bytes of applications' data in a packet, as it is stored.
	Capacity = 1024
	// MaxOverhead is the most that headers and a signature add to a packet.
	MaxOverhead = 126
	// MaxSize is the longest packet.
	MaxSize = Capacity + MaxOverhead
	// BlockSize is how many packets are mixed, verified and repaired together. Packets are numbered
	// from 0, and packet n is in block n/BlockSize.
	BlockSize = 64
	// MaxExpanded is the most bytes that a packet's compressed data may expand to, so a block's is 4 MiB.
	MaxExpanded = 64 << 10
	// maxPieces is the most updates that a packet holds.
	maxPieces = 1024
	// MaxUpdate is the longest update in bytes.
	MaxUpdate = 1 << 20
	// MaxLabel is the most bytes that a label adds to it.
	MaxLabel = 2048
	// MaxSubject is the longest subject in bytes, and MaxValue the longest update that has one. So any entry fits in a Page.
	MaxSubject, MaxValue = 512, 32 << 10
	// MaxRun is the most packets that the post puts under one signature, so that their Digests fit in a frame.
	MaxRun = BlockSize / 2
)
