# Racing requests leave updates out for good
- State: fixed
- Kind: promise
- Case: disks/racing-requests-leave-updates-out-for-good, N77
- Found by: an independent tester (a model)
- Test: `TestAGapThatNothingCouldExplainIsNeverBelieved`

A request overtook an earlier one for 12 s. A post that had restarted believed its `sent`, and then refused the earlier updates.

**Cause.** After its first term a post believed any gap after 10 s.

**Fix.** [The post asks every tablet afresh](../gaps-in-a-publishers-counters.md). It believes a gap only if something could explain it. If something could, a false `sent` is still believed, and the updates left out are [taken as late ones](dismissed-lines-can-never-be-published-again.md).
