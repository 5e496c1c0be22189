# A `republish` after an earlier release's made every export fail
- State: fixed
- Kind: wrong
- Case: `rulings/second-republish-after-an-upgrade-owes-for-ever`
- Found by: an independent tester (a model)
- Test: `TestARulingAfterAnEarlierReleasesOwesNoMoreThanThereIs` in `internal/protocol/ledger`

**How it showed.** Updates were republished under the third release, and again after the upgrade. The post said that it lacked 2^62 packets.

**Cause.** It came with [the copy before a ruling](false-sighting-stretches-a-ruling.md). A new ruling took in what earlier ones had admitted, and that release's have no end.

**Fix.** While such a ruling is in force, `republish` signs nothing. Once it is overruled, it counts for nothing.

**Cost.** None.
