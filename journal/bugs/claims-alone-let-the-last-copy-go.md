# A last copy could be shed on claims that nobody had proved
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestTheLastGoodCopyIsKeptHoweverManyDisksClaimTheirs` and `TestTabletsThatRunShortTogetherShareThePostsProofs` in `internal/protocol/ledger/keep`

**How it showed.** A tablet shed with no proof if the post and enough other members claimed the segment. If all of them had lost it unawares, that was the last copy. The tablets' claims are unsigned, so a member with a changed
program could stand in for all but the post.

**Cause.** With 800 full tablets some 20 segments are shed each second, and the post cannot read 19 MB for each. That took for granted that each tablet must have its own first choice.

**A fix that failed.** Asking for eight claims in place of two only moved the fault to sites of nine tablets or more.

**Fix.** Nothing is shed without proof. Claims now decide only whether a tablet may leave the plan, and shed a segment that the post is reading anyway (`keep/shared.go`). Tablets with equal disks run
short in the same second, before any can hear another's challenge. So each waits a random time first, drawn so that few go early.

| segments that the post reads for each that it writes | 80 tablets, at times of their own | 240 tablets, all at once |
| --- | --- | --- |
| Claims in place of proof | 19 | 40 |
| Proof for all, each for its own choice | 56 | 72 |
| **Proof for all, shared** | 23 | 39 |

The surprise was the first row. The lowest eight holders of each segment already asked for proof, and they make up most of the reading. With 800 tablets it is about 33 and 41.

**Not taken.** Signed claims of what a member has read back lately. A pass over 72 hours takes 43 hours, so "lately" would mean days.

**Cost.** With 800 tablets a link carries 6.8 messages a second for the roll, up from 5.9. A tablet on a large site stays over its room for up to 20 s longer. Tablets' holdings are a little more alike: the
scarcest segment of 240 tablets had 12 copies, and not 19.
