# A backup of the third release's post passed for the live folder
- State: fixed
- Kind: wrong
- Case: `remains/third-releases-backup-put-back-by-rsync-uses-numbers-again`
- Found by: a tester (a model)
- Test: `TestAPostWithNoAnchorKnowsACopyByItsFilesTimes` and `TestAPostWithNoAnchorGoesOnWithAllButOneOfItsNeighbours` in `internal/protocol/ledger`

**How it showed.** A backup was put back with `rsync -r --inplace` and upgraded, beside two tablets that were as old. The post gave out number 101 again.

**Cause.** Such a folder has no anchor, so only its files' times could show a copy, and that way of copying leaves them plausible.

**Fix.** A post that finds a term in its record and no anchor waits for all but one of its last neighbours, who were its witnesses, and no longer gives up on them after 30 s.

**What it cost.** An upgrade from the third release or earlier, with two of those off, needs one of them or `promote`. A backup from before the post had other neighbours can still pass, as [an image](post-restored-from-an-image-uses-numbers-again.md) does. Waiting for the whole roster would end that, and stopped the upgrades of `test/formats`, in which two tablets are off.
