# A thief can sign other packets for the places that a spare has admitted
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestAPostPublishesJustThePacketsThatASpareHasAdmitted` in `internal/protocol/ledger`

This is what is left of [a wider fault](false-sighting-stretches-a-ruling.md). It takes a thief and a member in good standing who both run changed programs, and a post that has not itself seen the packets.
The operator has run `republish` at a spare, or the post has restarted or been replaced before it finished. The thief signs other packets with the same numbers, and the accomplice serves those to the post first.

**Cause.** A ruling names packets by their numbers. A post remembers a sum of each that it has checked, but for any other it takes whichever the term's key has signed.

**Left to try.** A ruling could have a hash of all that it admits. Its signer would read the whole branch, in steps, and any other post would have to fetch all of it before it published any. One damaged packet would then hold up the rest.

**Meanwhile.** Run `republish` at the post.
