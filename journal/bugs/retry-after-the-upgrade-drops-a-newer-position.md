# After an upgrade, a keyed retry of an old report drops a newer one that is queued
- State: fixed
- Kind: loss
- Case: `crews2/retry-after-the-upgrade-drops-a-newer-position`
- Found by: an independent tester (a model)
- Test: `TestARetryWhoseFateIsGoneReplacesNoReportFromBeforeTheStart` in `internal/protocol/uplink`

**How it shows.** It takes one ordinary fault. The tester saw this: positions A and B were published under 89f110f, and C is queued. After the upgrade a keyed retry of A replaces C, and is then dropped as a repeat. C is never published. 89f110f has it too: the fix of `retry-after-a-restart-drops-a-newer-position` does not cover its folders.

**Cause.** An old folder has no saved fates, so the retry looks new and replaces the queued report. The post then discards it as a repeat.

**Fix.** At its start a node compares the files that it has numbered with the reports that it can account for. If some are missing, no keyed report replaces one that was queued before the start.

**Cost.** One outdated value on each subject may then be published before the new one. Neighbours' reports and refused ones use up numbers too, so they can have the same effect.

**Not covered** (by reading). The retry of a forgotten report can still replace one that was queued since the start.
