# A card that was mounted late would keep the node from starting
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheNodeWaitsForACardOfItsOwn` in `test/packaged/units`

**How it showed.** This was a lead, from reading the unit, and was not staged. systemd tests once whether the node's key exists. It does not wait for a mount that is marked `nofail`, so it would skip the node until the next boot.

**Fix.** The unit was given `RequiresMountsFor`, which stopped the node for good when a mount was lost. It is now [started until it finds its key](service-stays-read-only-after-a-remount.md).

**Cost.** None.
