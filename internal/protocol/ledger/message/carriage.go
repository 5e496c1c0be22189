package message

import "tidecast/internal/base/packet"

// KindCarriage is a fact.
const KindCarriage = KindNamesake + 1

// Carriage says that a post has read the withheld updates of Source up to that number, in the packets of a term that had recovered them.
// Its tail is that post's appointment and then, but in an earlier release's, the place of the last of them in that term. It counts until that post is revoked.
type Carriage struct {
	Source  packet.Term
	Updates uint64
}

func (Carriage) Kind() Kind { return KindCarriage }
