# A post that was copied by hand starts again at update 1 beside unused tablets
- State: open
- Kind: wrong
- Case: N48
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`, which pins it

A post that is copied by hand, or rebuilt from a second key stick made before the install, starts again at update 1 beside tablets that were never used. [`site install` prevents that](rebuilt-post-starts-again-at-one.md).

**Proof.** It uses only [the two demands of issue 49](post-restored-from-an-image-uses-numbers-again.md). Take a new site of a post and tablets A, B, C and D, with no spare. Let F be the post's folder once the operator has done all that a first start asks.

1. F starts beside A and B alone. By progress it accepts update 1.
2. A copy of F accepts update 1 with C and D, by progress, and is lost. Then F starts beside A and B alone. By safety it must never accept an update 1.

F, A and B have the same bytes and messages in both runs, so one demand fails. A flag in a service's file is part of F. Only a word that a person gives after the start is not, and that is `promote`: the site of run 1 then waits for one, against progress.

**Noticed and mended.** The test then brings C and D back. Within 15 s every node has one stream with all the updates of both histories, and the losing side's readers have had their notice.

**A second reader rejects the proof.** Run 1 assumes that a first start must go on unasked, which issue 49 withdraws for this case. The reader named two fixes.

- A folder with `new-site` could need most of the roster, or `promote`. No restart would pay. That was weighed and not taken, since the runbook starts a site with two tablets, and so do the independent cases.
- An anchor made by `site init` and `site install` would show a copy that was made by hand, though not an image. That is not built.
