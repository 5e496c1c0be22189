# If one key is used on other input on each side of a split, an older value replaced a newer one
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign, in seed 562949953421435, which still failed with its changes of book left out
- Test: `TestABranchReplacesOnlyWhatIsOlder`, and `TestTrialsThatOnceBrokeAPromise` with `key-reused-across-a-split.yaml`

**How it showed.** A feed with subjects and no stamps runs under a fixed key on one side. The same key is then used from the start, on other input, on the other side. When the first side's updates are recovered, its update 150 takes a subject from the second's update 29, which was made later.

**Cause.** The post ordered two updates of one publisher by their counters, and took two with one counter for a retry. That holds only if both sides numbered the same input.

**Fix.** A key under which the history has two contents for one counter is *reused*, and its updates are then ordered as two publishers' would be (`ledger/repeat/reused.go`). The post that recovers them learns it from the search that it makes anyway.
A first try stopped there, and a later post then put the old value back. So each post also looks in its log when a key meets itself from another side. [Its edges](reused-key-beside-a-hole.md) were mended later.
