# A restart forgot damage, and the last good copy was shed
- State: fixed
- Kind: loss
- Case: `storage/restart-forgets-damage-and-last-copy-is-shed`
- Found by: an independent tester (a model)
- Test: `TestDamageThatWasFoundIsKnownAfterARestart` in `internal/protocol/store`

**How it showed.** The post had found a damaged packet. After a restart it claimed the whole segment, and the only good copy was shed.

**Cause.** A start trusts a sealed file, and damage left the seal on. A file that was cut or deleted under the log was even sealed afresh, with its hole.

**Fix.** The seal comes off when the disk gives wrong bytes. A write first checks the file's length. The proof before a shed covers the rest.

**Wrong at first.** The seal also came off for a mere read error, which changed a sound file. And a post that now remembered its hole waited for every tablet before it opened a term. It waits only for a hole that its index has never read.

The case flips one bit, which is now mended, so it was run with two.

**The port.** A second reader made it, and left the verdict as it was. It passes, and fails on the third release. `spoil` flips a second bit.

```diff
--- storage/disks.py
+++ storage/disks.py
@@ -29,0 +30 @@
+    flip(segment(m, n, packet // SEG), packet % SEG * SLOT + 501)
```
