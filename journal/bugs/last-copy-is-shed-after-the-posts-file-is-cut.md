# A tablet shed the last copy a few seconds after the post's file was cut
- State: fixed
- Kind: loss
- Case: seeds 43017434 and 43015153, the second without its staging
- Found by: the campaign
- Test: `TestAProofThatHasWaitedIsAskedForAgain`, `TestAProofIsVoidOnceItsMemberHasSaidThatTheCopyIsGone` and `TestThePostsWordOfABranchIsAskedForAgainOnceItHasWaited` in `internal/protocol/ledger/keep`, and both kept trials

**How it showed.** Every tablet has room for just two segments of 128 packets. A fault cut or removed one of the post's recent files. About 3 to 4 s later a tablet deleted its own copy of those packets, which was the last.
That was 2 seeds of 20,000, and both also fail at 84a17ed. With seeds 1 to 40 in their place, the two trials failed 7 and 23 times before the fix, and never after it.

**Cause.** A proof counted for 10 s after it came. Tablets also wait for each other's answers, and take turns to shed. So the last in turn, whose copy matters most, went by the oldest proof.

| seed | the post's proof came | the file was cut | meanwhile | the last copy went |
| --- | --- | --- | --- | --- |
| 43017434 | 6.27 s | 6.27 s, just after the reading | Tablet 1 waited for its turn behind a link that was down. It heard twice that the post no longer had packets 204 to 255. | 9.45 s |
| 43015153 | 13.81 s | 13.86 s | The post was paused, and dropped off the roll. Two tablets shed on the others' proofs, and those two then shed in turn on the post's. | 18.26 s |

The loss and the deletion did not cross. One tablet had been told, and the other had 4 s in which to ask again.

**Fix.** A tablet deletes only within 1 s of the last proof that it counts. If its turn comes later, it asks again at once. A proof is also void once its member has answered a later round without that copy.
The handover of a branch's packets had the same mistake, and has the same limit.

Only the last of two tablets' proofs must be that fresh, since two slow disks might never end their readings together. The second is counted from the proof's arrival. A copy can still be lost while word of it is
on its way, and no number of further questions would close that gap.

**A wrong guess.** I thought that the proof had been slow to arrive. In both seeds it came at once, and then waited at the tablet.

**Cost.** A tablet that has waited for its turn asks once more. With 240 tablets that run short together, the post reads 42 segments for each that it writes, where it read 39. A link carries 271 bytes a second, where it carried 266.
