# A site of small disks stops once its only large tablet has died, until that tablet is revoked
- State: fixed
- Kind: hang
- Case: `disks2/one-dead-tablet-stops-a-site-of-small-disks`
- Found by: an independent tester (a model)
- Test: `TestADeadTabletDoesNotStopASiteOfSmallDisks` in `internal/protocol/ledger`

**How it shows.** It takes one ordinary fault. The tester saw this: No spare, three tablets of 70 MB, and one large tablet that dies. At 126,784 updates the post refuses even an urgent order (75 s), with "fewer than two other nodes are in reach and up to date". Its reason names neither disks nor the dead tablet, and storage.md's remedy covers only the post and spares. Restarting the post ends it.

**Cause.** A silent tablet still counts as room for a second copy, so the others keep theirs until their disks are full. The post names it.

**Fix.** A silent member's room [is worth a quota, and not the site's standing still](../no-timer-for-a-second-copy.md#what-a-silent-member-is-worth). A tablet whose disk is full sheds as many segments as the disk needs on the post's proof alone.

**Cost.** Those segments are on one disk until the large tablet is back, and the post warns of it. A silent spare is still waited for.
