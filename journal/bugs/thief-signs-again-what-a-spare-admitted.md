# A thief can sign other packets for the places that a spare has admitted
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestAPostPublishesJustThePacketsThatASpareHasAdmitted` in `internal/protocol/ledger`; `TestARulingOfAnyShapeNamesEachPacketThatItAdmits` in `internal/protocol/ledger/authority`

This is what is left of [a wider fault](false-sighting-stretches-a-ruling.md). It takes a thief and a member in good standing who both run changed programs, and a post that has not itself seen the packets.
The operator has run `republish` at a spare, or the post has restarted or been replaced before it finished. The thief signs other packets with the same numbers, and the accomplice serves those to the post first.

**Cause.** A ruling named packets by their numbers. A post remembered a sum of each that it had checked, but for any other it took whichever the term's key had signed.

**Fix.** A ruling has a sum for each block's worth that its signer has checked, and a post publishes only what matches. The post's memory of sums is gone. An earlier release's ruling has none, and counts as it did.

| option | verdict |
| --- | --- |
| One hash of all that it admits | The post must fetch everything before it publishes anything. After a restart it could not, since holders let go of what is back. |
| As many sums as one message holds | A long branch's pieces then span many blocks, which takes a second pass, and shows no holder to be the forger. |
| **A sum for each block, in as many copies of the ruling as that takes** | Built. |

**Cost.** Every node keeps 1.2 KB of facts for each 3,900 packets admitted. A packet that is destroyed on every holder after the ruling holds up the rest of its block, until `republish` is run again.
An update whose only copy another term has recovered is [admitted by its branch](republish-admits-by-number.md).
