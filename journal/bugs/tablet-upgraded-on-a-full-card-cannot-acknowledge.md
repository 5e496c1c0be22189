# Tablet upgraded on a full card cannot acknowledge
- State: open
- Kind: promise
- Case: `crews2/tablet-upgraded-on-a-full-card-cannot-acknowledge`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/tablet-upgraded-on-a-full-card-cannot-acknowledge.py`

**How it shows.** It takes one ordinary fault. The tester saw this: on a card that was full at the upgrade, the first acknowledgement gets 503, "no space left on device", for all of 25 s. `ballast` has 512 KB, while `ballast-orders` and `ballast-neighbours` are empty. Regression: 89f110f passes.

**Cause.** As the tester read the code: node/ballast.go: the two new ballasts can only be filled from free space, and neither borrows from the old one.

It has no fix yet.
