package panel

import "tidecast/internal/protocol/ledger/message"

// isOfEarlierRelease reports that a panel has only members, whose size is even. Its own post is its only heir.
func isOfEarlierRelease(raw []byte) bool {
	_, tail, _ := message.Decode[message.Panel](raw)
	return len(tail)%2 == 0
}
