package message

import "tidecast/internal/base/packet"

// KindAccount is told to neighbours, and is not signed.
const KindAccount Kind = 96

// Account says which stranded packets are still to be published again, in the first Owed bytes of its tail.
// The rest lists those that have been, as of Term.
type Account struct {
	Term packet.Term
	Owed uint16
}

func (Account) Kind() Kind { return KindAccount }
