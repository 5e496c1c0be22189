# Tablet upgraded on a full card cannot acknowledge
- State: fixed
- Kind: promise
- Case: `crews2/tablet-upgraded-on-a-full-card-cannot-acknowledge`
- Found by: an independent tester (a model)
- Test: `TestABallastThatFoundNoRoomBorrowsOnlyPartOfAnother` in `internal/base/vfs`

**How it shows.** It takes one ordinary fault. The tester saw this: on a card that was full at the upgrade, the first acknowledgement gets 503, "no space left on device", for all of 25 s. `ballast` has 512 KB, while `ballast-orders` and `ballast-neighbours` are empty. Regression: 89f110f passes.

**Cause.** As the tester read the code: node/ballast.go: the two new ballasts can only be filled from free space, and neither borrows from the old one.

**Fix.** Once their own ballast is empty, acknowledgements may take up to a fifth of the reports' one. That leaves room for about 100 short urgent reports.

**Not covered** (by reading). With large clusters the old ballast is already under four fifths of the new size, and is all kept for reports. Neighbours' reports borrow nothing.
