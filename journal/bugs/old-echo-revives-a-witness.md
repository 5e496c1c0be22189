# An old echo made a cut-off post say that it accepts
- State: fixed
- Kind: wrong
- Case: campaign seed 92000316
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A post was cut off, and 5 s later met one tablet. For some seconds its status then said `accepting`, though it had one witness. It accepted nothing.

A witness counts for 5 s from the arrival of its echo, however old the beat, since a loop of slow links may take long. But a relay keeps the receipts of others, and passes them on when it has a way to the post again.
So an echo from before the split brought its witness back to life.

An echo that is three beats late now counts only if it follows another from that witness. A slow loop brings one each second, so that costs it a second at the start. A plain limit on the age would have stopped such a post for good.
