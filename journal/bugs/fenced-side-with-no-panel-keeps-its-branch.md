# A fenced post with no panel in reach keeps its branch to itself

- State: fixed
- Kind: loss
- Case: none
- Found by: the campaign's seed 4611686018527393390, one of 4,500 new ones
- Test: `TestABranchComesBackOnASideThatHasNeitherThePostNorItsPanel` in `internal/protocol/ledger`, and the kept trial `fenced-side-has-no-panel`

Both sides of a split chain promote a spare. They meet, and their only relay is then revoked and dies. The loser is fenced, and reaches neither the winner nor its panel, so it cannot take over.
Its 30 accepted updates reach nobody, which breaks `eventual`. Nothing is deleted. cc24e33 passes this trial under its own, laxer checker.

**Cause.** Word of a newer term strands a branch at once, but only a post can number it again. The word travels further than the post's reach, and a spare took over only with the panel's consent.

**Fix.** A spare that hears no post, beside a holder of an accepted branch, [forces a term](../a-post-for-every-branch.md).
With fewer than three disks that term only renumbers: see `TestABranchComesBackOnASideOfUnderThreeNodes` and the trial `fenced-side-has-two-disks`.
