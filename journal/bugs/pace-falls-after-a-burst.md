# After a burst, the post can hold its pace far under the cut for 5 s
- State: open
- Kind: promise
- Case: kept trial 694
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `-all-trials`

**How it shows.** A minute after the last fault, a burst comes at 86 s. The pace rises to 696, and then stays at 237 for 5 s, with a cut of 594. The p99 delay is 5.54 s.

The trial passed, with 3.44 s, until [a change to restarts and takeovers](../trusting-a-folder.md) that does not touch the governor. The cause has not been traced.
