# The rescue of a crew's branch published the thief's updates beneath it
- State: fixed
- Kind: security
- Case: `operator/recovery-lets-in-a-revoked-thief`
- Found by: an independent tester (a model)
- Test: `TestTheRescueOfABranchPassesOverAThiefsPartOfIt` in `internal/protocol/ledger`

The post recovered all 10 of a thief's updates while its status called them withheld. Withheld terms were cut only off the end of a branch.

The rescuer now asks `Tree.Withholds` of each packet. It still fetches a thief's packets that lie under a crew's, since they may be needed to read those.

The first fix also claimed each republished ancestor under its own name, so that a later ruling would not meet packets that were settled already. That did
the work twice. A ruling now has the rescuer take back its settlements, as damage to its log does.

Cost: a ruling or revocation makes a post read any branch that is still held once more.

**The port.** A second reader made it, and left the verdict as it was. It passes, and fails on the third release. [A repeated `promote` no longer raises a term](promote-run-twice-outranks-a-later-promotion.md), so real takeovers do.

```diff
--- operator/recovery-lets-in-a-revoked-thief.py
+++ operator/recovery-lets-in-a-revoked-thief.py
@@ -22 +22,4 @@
-m.promote(1, times=4), accepting(m, 1)
+promote(m, 1)
+for _ in range(3):
+    m.split([3, 4, 5, 6], [1]), stop(m, 1), m.start(1), m.promote(1)
+    m.split([3, 4, 5, 6]), accepting(m, 1, 60)
```
