# An upgrade made a post forget whom its promotion had gone without
- State: fixed
- Kind: loss
- Case: `upgrade-forgets-unanswered-tablets`
- Found by: an independent tester (a model)
- Test: `TestAnUpgradeDoesNotClearTheListOfThoseThatAPromotionWentWithout` in `internal/protocol/ledger`

**How it showed.** A spare was promoted under an earlier release, while the two tablets with the last 50 updates were away. After the upgrade its `Unanswered` line was gone. The runbook would then have had those tablets wiped.

**Cause.** [The list is saved](final-export-after-a-promotion-lacks-accepted-updates.md) only by this release, and a record with no list meant that nobody was missed.

**Fix.** An earlier release's record of a promoted post says that anybody may have been missed. The first poll narrows that to those that do not answer.

**Cost.** After the upgrade such a post also lists tablets that had answered the promotion, if they are away or not yet upgraded. A later poll clears each that it hears.
