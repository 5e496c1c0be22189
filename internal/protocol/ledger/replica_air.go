package ledger

import "time"

// SignedMark is the best mark that the node has seen, as the post signed it.
func (l *replica) SignedMark() []byte { return l.state.Mark }

// OverheardMark takes a mark that came by no link, so only its signature vouches for it.
func (l *replica) OverheardMark(now time.Duration, raw []byte) { l.heardMark(now, &neighbour{}, raw) }

// RevokedSum is that of the Keys.
func (l *replica) RevokedSum() [32]byte { return l.keys.RevokedSum() }
