# The post did not name the read-only card that full tablets waited for
- State: fixed
- Kind: hang
- Case: `core/read-only-card-stops-a-site-of-small-disks`
- Found by: a tester (a model)
- Test: `TestThePostNamesTheFailingDiskThatFullOnesWaitFor` in `internal/protocol/ledger`

**How it showed.** The one large card of a site went read-only. The other tablets filled, and the post refused updates with a reason that named nobody.

**Cause.** It named only members that were silent.

**Fix.** It also names those that answer, have the room and lack old segments, and says to mend or revoke them.

**What it cost.** The site still waits for that, as it does [for a large tablet that is off](one-dead-tablet-stops-a-site-of-small-disks.md). To go on would leave accepted updates on one disk.
