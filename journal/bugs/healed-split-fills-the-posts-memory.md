# After a healed split the post kept 64 versions of every subject, and ran out of memory
- State: fixed
- Kind: crash
- Case: `sizes/healed-split-fills-the-posts-memory`
- Found by: a tester (a model)
- Test: `TestVersionsGrowWithTheSubjectsAndNotWithTheirUpdates`

**How it showed.** One stranded value, and then keyed batches for 48,000 subjects, took the post to 1,300 MB.

**Cause.** To judge stranded updates the post remembers each subject's recent versions, in case the latest prove to be retries. Only a later update of the same publisher made one needless, and each keyed request is a publisher of its own.

**Fix.** All subjects share room for 32,768 versions. Past that each is cut down to its last, in about 100 bytes, unless a retry has come to light in it. The history is read again for such a subject, as it already was past 64 versions.

The first attempt read it again only when the branch was settled. With every contest cut down at every step, one story then gave readers an older value as the latest until the true one came `again`. So a stranded update now waits for that reading: `TestWhatARetryReplacedIsFoundAgainBehindABusyFeed`.

**What it cost.** A rescue that meets retries under a busy feed reads the history since the fork more than once. Memory still grows with the number of different subjects since the fork.
