# A flipped bit in a branch's last packet lost its whole batch
- State: fixed
- Kind: loss
- Case: `branches/flipped-bit-in-a-branchs-last-packet`
- Found by: an independent tester (a model)
- Test: `TestATailKeepsALastPacketThatCanBeMended` in `internal/protocol/store`

**How it showed.** None of 500 accepted readings came back.

**Cause.** A start took a damaged entry for one never written. The move to a branch guessed at damage only between two good packets, and erased the last, which had the signature.

**Fix.** A start tells a blank entry from a damaged one, and counts the second as lost. The guess is deleted.
