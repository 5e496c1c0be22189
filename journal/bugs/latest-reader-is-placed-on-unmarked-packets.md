# A reader of the latest was told of a branch, though nothing had been stranded
- State: fixed
- Kind: wrong
- Case: `20-latest-unmarked`
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** Seed 20 cut the post's newest file just after a restart. A reader that had started from the latest update got a notice of a branch.

**Cause.** A term may open on packets that only the post holds. The reader was given the cursor of the term's start before any mark covered it. The post
lost those packets, and opened its next term before them.

**Fix.** A place gets a cursor only once it is marked.

**A wrong guess.** It looked as if the checker had only to learn that a cut file can cause a branch. But no accepted update had moved, so the notice was wrong.
