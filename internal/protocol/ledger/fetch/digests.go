package fetch

import "tidecast/internal/base/packet"

// DigestsOf names a history's digests, which travel as if they were another term's packets. In the place of each packet
// are the packet.Digests of its run, or one byte if it is of a version that had none. Applied to that name, it gives the term back.
func DigestsOf(term packet.Term) packet.Term {
	return packet.Term{Count: term.Count, Nonce: term.Nonce ^ 0x5555_5555_5555_5555}
}
