# A rescue whose holder had come and gone twice never went on
- State: fixed
- Kind: hang
- Case: `branches/rescue-is-given-up-at-once`
- Found by: an independent tester (a model)
- Test: `TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty` in `internal/protocol/ledger`

**How it showed.** 159 of 2,000 stranded updates had come back when their holder came to stay, and 159 after 75 s more.

**Cause.** Each rescue had a patience and a growing rest. An idle post did not renew the time of the last progress, so each try found its patience spent at once.

**Fix.** [Settling by rounds](../settling-by-rounds.md) deleted both: the post now wants whatever is claimed, for as long as it is. The case passes five times in five. There is no rule left to take out, so the test, whose holders pass by six times, has not been seen to fail for this cause.

**Cost.** None.
