# The post did not say that full tablets were waiting for a dead one
- State: fixed
- Kind: hang
- Case: none of its own; the stop itself is still open
- Found by: an independent tester (a model)
- Test: `TestThePostNamesTheDeadSpareThatFullDisksWaitForAndGoesOnOnceItIsBack` in `internal/protocol/ledger`

**How it showed.** A site had no spare, three small disks and one large tablet, which died. Once the small disks were full the post refused everything, and its reason named neither the disks nor the tablet.

**Cause.** A large tablet counts as room for a second copy though it is silent, so the others keep theirs and stop saving. The post saw only that it had too few witnesses.

**Fix.** From the roll's answers, the post says that disks are full, names the silent members that count as room, and says to bring them back or revoke them. Revoking ends the wait.

**Cost.** The site still stops until an operator acts, so the tester's script, which revokes nobody, still fails. A timer would end the wait by leaving one copy of accepted updates, so there is none.
