# A site of small disks stops once its only large tablet has died, until that tablet is revoked
- State: open
- Kind: hang
- Case: `disks2/one-dead-tablet-stops-a-site-of-small-disks`
- Found by: an independent tester (a model)
- Test: `TestThePostNamesTheDeadTabletThatFullDisksWaitForAndGoesOnOnceItIsRevoked` in `internal/protocol/ledger`, which pins it

**How it shows.** It takes one ordinary fault. The tester saw this: No spare, three tablets of 70 MB, and one large tablet that dies. At 126,784 updates the post refuses even an urgent order (75 s), with "fewer than two other nodes are in reach and up to date". Its reason names neither disks nor the dead tablet, and storage.md's remedy covers only the post and spares. Restarting the post ends it.

**Cause.** A silent tablet still counts as room for a second copy, so the others keep theirs until their disks are full. The post names it.

**Tried, and undone.** A full disk shed on the post's proof alone once the large tablet was silent. That ended the stop, but a tablet that was only restarting then left history on one disk. A loss is worse than a refusal.

**Proof.** In one run the large tablet is dead, and in the other it comes back later. The rest hear the same in both. To go on, they must leave some update on the post alone, which the second run does not need. So they wait, and the post says whom to bring back or revoke. No second reader has checked this.
