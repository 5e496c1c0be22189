# Full tablets deleted true updates that a thief's post had recovered
- State: fixed
- Kind: loss
- Case: `thefts/full-tablets-lose-what-a-thief-recovered`
- Found by: an independent tester (a model)
- Test: `TestTabletsThatShedKeepWhatAThiefHasRecovered` in `internal/protocol/ledger`

**How it showed.** 0 of 10 updates that the true post accepted came back, after a thief's term recovered them and their two holders (80 MB disks, no quota) crossed one segment's end. The holders then had 42 MB free,
and the deleted copy was about 70 KB.

**Cause.** A tablet that sheds is short of room at the end of every segment, just before it sheds. It then deleted every proven copy, however small. Under a quota it mostly made no copy at all.

**Fix.** The order was the wrong way round: a segment is shed only when another disk has it, and a proven copy may be the last. The log now sheds for proven copies. They go only if it would have less than
half of its room, or two segments, and then the largest goes first. A twentieth of the room is always allowed them. The measure no longer depends on how full the disk is at that moment.

**What is left.** A tablet with no room for both a branch and two segments still lets the proven branch go. To keep it, the tablet would have to stop storing for good after an honest split, since no term is ever safe from a later revocation.

**Cost.** After a large branch, a small tablet keeps less of the old stream, down to half.
