# One member could make others shed a last copy, or report a false hole
- State: fixed
- Kind: security
- Case: K4
- Found by: review
- Test: `TestOneTabletsLiesMakeNobodyShed` in `internal/protocol/ledger/keep`

**How it showed.** It was admitted in the manual, and not seen in use.

**Cause.** Answers to the roll were not signed, nor was the bit in a search that says the post took part.

**Fix.** A tablet sheds only on the signed word of the post, a spare or two tablets: see [Shedding on proof](../shedding-on-proof.md). In a search the post signs which packets it lacks, and no others are called lost (`TestNoOtherNodeCanSayThatThePostLacksPackets`).

**What is left.** A liar can still hide holders that lie beyond it, as any relay can. It can replay the post's word on a hole that has since been mended, in a round of the same number. Its false claims can also stand for two of the three that spare a reading, which matters only if the post has lost that segment unawares.

**Cost.** 64 bytes on each of the post's answers, and 109 on each message of a search for what the post lacks.
