# 64 retries of one subject left a stale value in place of a later one, for good
- State: fixed
- Kind: wrong
- Case: `record8/many-retries-bury-a-later-value`
- Found by: an independent tester (a model)
- Test: `TestAValueComesBackFromUnderAnyNumberOfRetries` in `internal/protocol/ledger`

**How it showed.** In a split, the post accepts 70 readings of a road, each under its own key. The promoted spare accepts "closed", and then retries of all 70. After the meeting every state has "open 69". 89f110f has it too.

**Cause.** The post remembered the last 64 versions of a subject, and took those for all. Each keyed request is a publisher, so the retries pushed out the value that they had replaced.

**Fix.** The post knows when it has left versions out. It then logs every first copy of that subject that it finds, since it may date one of those. If none of the versions that it has can settle which is the latest, it reads the history since the fork again, with room for four times as many.

**Not taken.** To keep every version would cost memory and time in every long split, for each subject that is set under many keys. A higher bound only moves the fault.

**Cost.** Such a rescue reads the history again, once for each fourfold of retries. A post that restarts in a rescue may log an unnumbered copy of updates that it had already recovered, for subjects with over 64 versions.
