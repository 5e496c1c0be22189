# No service started on a full or read-only card
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestNoUnitMustWriteToTheCardToStart` in `test/packaged/units`

**How it showed.** The tester booted Debian 12's systemd in namespaces, on a disk image, and installed the package. After a reboot with the image read-only, or filled by root, the node, the map and the bridges all failed every
2 s with `226/NAMESPACE`. The manual promises that a node starts on such a card.

**Cause.** `PrivateDevices=yes`. systemd 252 builds the private `/dev` in a new folder under `/tmp`, which on Debian 12 is on the same card. Earlier fixes for this promise had been checked only by reading the units.

**Fix.** `DevicePolicy=closed` keeps the programs from the same devices, and needs no folder. Both of the tester's scripts pass with the new package. The test in the repository only reads the units, since it has no service
manager to boot.

**Cost.** The programs can now list `/dev`.
