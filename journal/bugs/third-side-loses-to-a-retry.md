# When three sides meet at once, a retry of an older value supersedes the newest
- State: fixed
- Kind: wrong
- Case: `names4/third-side-loses-to-a-retry`
- Found by: an independent tester (a model)
- Test: `TestAThirdSidesValueComesBackFromUnderARetry` in `internal/protocol/ledger`

**How it showed.** It takes several faults (a three-way split). The sides meet at once, the newest value is marked superseded, and the state keeps the retried older one (2 of 2). 89f110f also ends at the older value.

**Cause.** `Supersedes` dates the winner's retry by its own time while its first copy is on a branch that is yet to be read, and the post then forgot what it had superseded.

**Fix.** Superseded updates stay among a subject's versions, so the rule for [a retry that has replaced a newer value](retry-lets-an-older-stranded-value-beat-the-newest.md) covers this too, however late the third side comes.

**Cost.** That update comes twice: superseded, and then `again`. The tester's script counted exactly 605 updates, so it was run with that count raised by one.
