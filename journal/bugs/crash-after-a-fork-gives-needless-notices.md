# A tablet that crashes within 4 s of a fork gives needless `branch` notices
- State: open
- Kind: wrong
- Case: N103
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestACrashGivesNoNoticeForNumbersThatWereNeverTold` in `internal/protocol/ledger`, which skips while this shows

A tablet that crashes within 4 s of a forced fork gives needless `branch` notices until the old post is heard.

At 89f110f the evidence was in bugs/reader-that-began-with-no-number-misses-a-notice, "Cost".

**Cause.** While the stream flows, a tablet saves a number that is 4 s ahead, so that no reader waits for its card. After a crash it cannot know how much of that it delivered, and gives the notice, which is the safe answer.

**What was weighed.** A sync before each delivery would shrink the doubt to one batch, and put the card into every update's delay. It cannot end it: a crash between the save and the delivery leaves the same disk as one just after both. It was not built.
