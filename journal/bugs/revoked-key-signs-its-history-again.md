# A revoked post's key can sign other packets for its old history, and a tablet that lacks it takes them
- State: open
- Kind: security
- Case: its test
- Found by: review
- Test: `TestARevokedKeyCannotSignItsHistoryAgain` in `internal/protocol/ledger`

It takes the stolen key, and a member in good standing with a changed program, which serves the packets to a tablet that lacks those numbers.

**Cause.** [A revocation's cutoff](K22.md) is a count of packets. Each batch is signed apart, so nothing but the key vouches for the packets below it.

**Considered, and not built.** Sums of whole blocks prove no part of one. A tablet would have to refuse the rest of a block once one packet of it was lost everywhere, which breaks `durable`. So a proof must reach down to single packets.

**Left to try.** The next post could sign a sum of each block of the revoked key's history, as a ruling does for a branch. At 1.2 KB of facts for 3,900 packets, a long history needs a tree of sums and proofs that travel with blocks.
