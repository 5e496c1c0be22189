# A term that only rescues a branch deposes a quiet post, and stops the site
- State: fixed
- Kind: hang
- Case: `core3/rescue-deposes-a-quiet-post-and-stops-the-site`
- Found by: an independent tester (a model)
- Test: `TestALoneTermDeposesNoQuietPost` in `internal/protocol/ledger`

**How it shows.** After a split with `promote`, the losing side brings its branch back by itself. When the sides meet, the working post is fenced, and nothing is accepted while any tablet is off. 89f110f passes.

**Cause.** A post outbid a lone term only if it had accepted something beyond that term's fork.

**Fix.** It outbids whatever its mark.

**Cost.** The branch is numbered once more, so those who read it on the losing side get a second notice.
