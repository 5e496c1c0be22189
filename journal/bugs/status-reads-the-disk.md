# Every call for the status read the disk
- State: fixed
- Kind: promise
- Case: its test
- Found by: the tests
- Test: `TestABranchOnASlowDiskLeavesTimeForTheLinks` in `internal/node`

`post_time` came from the last packet, which was read again at each call once it had left memory. A program that polled the status could keep a node with a slow card from its links.
The test failed in 8 of 14 runs. The node now reads that packet once.
