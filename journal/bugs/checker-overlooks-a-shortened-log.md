# The checker blamed a post that rightly waited with a shortened log
- State: fixed
- Kind: wrong
- Case: trial 920181
- Found by: the campaign
- Test: `TestAPostWithAShortenedLogMayWaitOnlyForATabletThatCannotAnswer` in `internal/lab/check`

**How it showed.** The post's only segment was cut while it was off, and one tablet's disk died for good, so that it could not answer. The post said `waiting for promote`, and `rate` was called broken.

**Cause.** That wait is [promised](../../docs/operating/promises.md#when-the-post-starts), and the checker allowed it after `corrupt` or a lost disk. The later fault `cut_file` was recorded only as a flipped bit.

**Fix.** The simulator records a cut of the newest segment or of `ledger.state` as such, and the checker's rule covers it. It still applies only after a restart, until the first acceptance, and while some tablet cannot answer.

**An option that lost.** The post could go on once it has fetched as much as its record names. But a disk that has lost the end of the log may have lost the latest record too.

**Cost.** None to the product.
