# One flipped bit in the only copy lost the rest of its block
- State: fixed
- Kind: loss
- Case: `leads/one-flipped-bit-loses-a-block-of-readings`, K1
- Found by: an independent tester (a model)
- Test: `TestOneFlippedBitInTheOnlyCopyOfHistoryCostsNothing` in `internal/protocol/ledger`

**How it showed.** One bit at the post cost nearly 10,000 compressed readings. A tablet was told that a whole block was lost.

**Cause.** The checksum can locate one bit, but only branches used that, since a wrong mending would have reached readers unchecked.

**Fix.** Any log mends one bit as it reads, keeps the result only if the post's signature then holds, and writes it back. That covers the offline tools too.

**Not done.** A packet that is damaged worse on every disk still takes what depends on it, as the manual says. With two flipped bits, [a tablet is still told of a hole](tablet-reader-told-hole-for-what-the-post-has.md) for updates that the post delivers. That bug is open.

**Cost.** Tests that make a hole must now flip two bits. So do the audit and, seven times in eight, the `corrupt` event.
