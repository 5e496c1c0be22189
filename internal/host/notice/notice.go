// Package notice lets a running node tell the tools that read its folder how far it has delivered.
//
// A node whose disk fails cannot write that down, so it is not written. The node holds a lock on a range of its folder,
// and the range is the message. That needs no working disk and no network, and ends with the process.
// While its saves fail, it also tries to leave the notice as the name of a file.
package notice

// A range starts at a place that stands for the term, and is one longer than the count of packets.
const (
	packetBits = 42
	termBits   = 20
)

// Notice is how many packets of a term's history a node has delivered.
type Notice struct {
	start   int64
	Packets uint64
}

// New is the notice of a node in the term that has that nonce.
func New(nonce, packets uint64) Notice {
	return Notice{int64(nonce%(1<<termBits)) << packetBits, min(packets, 1<<packetBits-1)}
}

// IsOf reports whether the node is in the term that has that nonce.
func (n Notice) IsOf(nonce uint64) bool { return n == New(nonce, n.Packets) }

// SharesTerm reports whether two notices are of one term.
func (n Notice) SharesTerm(other Notice) bool { return n.start == other.start }
