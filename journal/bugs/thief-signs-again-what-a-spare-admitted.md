# A thief can sign other packets for the places that a spare has admitted
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestAPostPublishesJustThePacketsThatASpareHasAdmitted` in `internal/protocol/ledger`

This is what is left of [a wider fault](false-sighting-stretches-a-ruling.md). It takes a thief and a member in good standing who both run changed programs, and a post that did not itself make the ruling.
The operator has run `republish` at a spare, or the post has been replaced before it finished. The thief signs other packets with the same numbers, and the accomplice serves those to the post first.

**Cause.** A ruling names packets by their numbers. Its signer reads its own copies, but any other post takes whichever the term's key has signed.

**What would not do.** A post could keep the copy that it makes unasked. That covers only the first 4,096 packets, and it would then publish at once on a ruling whose dismissal is a moment behind it.

**Left to try.** A ruling could have a hash of all that it admits. Its signer would read the whole branch, in steps, and any other post would have to fetch all of it before it published any. One damaged packet would then hold up the rest.

**Meanwhile.** Run `republish` at the post.
