# A later `republish` could find the dismissed updates deleted
- State: fixed
- Kind: loss
- Case: O6
- Found by: review
- Test: `TestRepublishingBringsBackDismissedUpdatesThatOnlyCrowdedTabletsHad` and `TestDamageInADismissedBranchDoesNotKeepATabletFull` in `internal/protocol/ledger`

**How it showed.** The manual said that the later of `republish` and `republish --dismiss` counts. In the test, two small tablets alone hold a thief's updates.
They were dismissed, the stream grew, and `republish` brought back none of the 3,000.

**Cause.** [The fix for full tablets](dismissed-updates-fill-a-tablet-for-good.md) deleted dismissed packets when the log needed their room. It did not ask whether another disk had them.

**Fix.** They now follow the rule for shedding: nothing goes without fresh proof of another copy. The post fetches the segment, checks its signatures, syncs it, reads it back and signs what it found
(`rescue/custody.go`, `keep/handover.go`). On real processes, two tablets with 64 MB disks handed over 30,000 updates, were then the post's only witnesses, and `republish` brought back all.

A file gives back room only at its end, so one torn or damaged batch would have pinned 19 MB. A batch that the holder itself cannot prove therefore needs no other copy, as in a segment of the stream.
One that it has only failed to read does.

| not taken | why |
| --- | --- |
| Delete only on a command of its own | The tablet is no witness until somebody runs it, which was the first bug. |
| Have the post fetch all that is dismissed, unasked | A thief's junk would cross the mesh even where every holder has room. |
| A nonce for each holder, in place of the roll's rounds | 800 crowded tablets would each flood a question and get an answer, for each segment. |

**Cost.** Two new messages. The packets cross the mesh once, in the frames that the stream leaves, and a holder whose disk is full is no witness until then. They take up to half of the room that the
post's log leaves, for good. A post that is itself crowded by dismissed packets no longer deletes them, and needs a larger disk.
