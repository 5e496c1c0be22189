# A hole stayed for minutes with its holder in reach
- State: fixed
- Kind: promise
- Case: `storage/hole-stays-with-a-holder-in-reach`
- Found by: an independent tester (a model)
- Test: `TestEachOfManyLossesIsSearchedForInTime` in `internal/protocol/ledger/fetch`

**How it showed.** With twelve other holes, readers were told `hole` for 121 s after the holder had linked. It is now 1 s.

**Cause.** A node searched for one hole in each 10 s.

**Fix.** Each hole has its own 10 s, and a new link makes all due. The case was run with two flipped bits, since one is now mended.

**Cost.** Up to ten searches a second, where a node has a hundred holes. With more, each waits longer than 10 s.

**The port.** A second reader made it, and left the verdict as it was. It passes, and fails on the third release. `spoil` flips a second bit.

```diff
--- storage/disks.py
+++ storage/disks.py
@@ -29,0 +30 @@
+    flip(segment(m, n, packet // SEG), packet % SEG * SLOT + 501)
```
