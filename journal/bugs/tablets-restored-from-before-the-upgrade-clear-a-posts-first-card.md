# Tablets that were put back from before the upgrade let a post's earlier card use numbers again
- State: fixed
- Kind: wrong
- Case: `order6/tablets-restored-from-before-the-upgrade-clear-a-posts-first-card`
- Found by: an independent tester (a model)
- Test: `TestTabletsRestoredFromBeforeTheUpgradeDoNotClearAPostsFirstDisk` and `TestAPostIsUpgradedAndRestartedWithAnyTwoTablets` in `internal/protocol/ledger`

**How it showed.** Two tablets were put back by `rsync -rc`, from backups made under 89f110f. Beside them the post's earlier card gave number 3 to a second update, with no `promote`.

**Cause.** [The anchor](tablet-restored-by-checksum-clears-a-posts-first-card.md) showed a restore only to a record that named one, and an earlier release's names none. With `--delete` the folder shows nothing at all.

**Fix.** An anchor that is later than the record is a sure sign. And an earlier release's folder says that it is one until it has heard a working post. Its word then clears only a post whose own folder is just upgraded too.
If the post's card is from before the upgrade as well, and `--delete` was used, all three folders are as at a plain upgrade. That is [the case of an image](post-restored-from-an-image-uses-numbers-again.md).

**Cost.** A post that restarts among only tablets which have not heard it since their upgrade waits for one other, or for `promote`.
