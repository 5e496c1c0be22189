# After an upgrade, `republish` ended the warning of a term that it had not found
- State: fixed
- Kind: loss
- Case: `rulings2/republish-after-an-upgrade-forgets-a-second-term`
- Found by: an independent tester (a model)
- Test: `TestARulingAfterAnUpgradeEndsNoWarningUntilEveryTabletHasAnswered` in `internal/protocol/ledger`

**How it showed.** The third release warned of a spare's two terms. After the upgrade only a holder of the first was on. `republish` ended the warning, and `export` passed without the second's 70 updates.
The same happened with one term, if the holder that was on had only its start.

**Cause.** That release kept no mark of a void term, so only its holders know how far it goes. [The warning stayed](republish-after-an-upgrade-ends-the-warning.md) only while nothing of that member's had been found.

**Fix.** A node that opens an earlier release's state notes which terms are suspect. The post warns of those, whatever a ruling has found, until every tablet that is not revoked has answered it since it started.
A tablet reports its withheld packets on each new link, so the post then knows all that there is.

| not taken | why |
| --- | --- |
| Keep every term open in which nothing was found | Each restart that accepted nothing would leave a warning, on sites that were never upgraded too. It also misses a term that is found in part. |
| End such a warning only by `--dismiss` | That takes back a `republish` which has not finished. |

**Cost.** On such a site a lost tablet keeps the warning up until it is revoked, or the updates are dismissed. The post calls for it every 4 s meanwhile.
