# When three sides meet at once, a retry of an older value supersedes the newest
- State: fixed
- Kind: wrong
- Case: `names4/third-side-loses-to-a-retry`
- Found by: an independent tester (a model)
- Test: `TestAThirdSidesValueComesBackFromUnderARetry` in `internal/protocol/ledger`

**How it showed.** It takes several faults (a three-way split). The sides meet at once, the newest value is marked superseded, and the state keeps the retried older one (2 of 2). 89f110f also ends at the older value.

**Cause.** `Supersedes` dates the winner's retry by its own time while its first copy is on a branch that is yet to be read, and the post then forgot what it had superseded.

**Fix.** An update that would be superseded now waits, with the rest of its branch, until the other branches in reach have been read up to its time. This entry once said that such waits would deadlock.
They cannot, since a first copy matters only if it is the earlier. If the other branch comes later, the post [gives the value again](value-comes-again-after-a-split.md).

**Cost.** When three sides meet, one branch's later updates can wait while another is read, or for 10 s if that does not come.
