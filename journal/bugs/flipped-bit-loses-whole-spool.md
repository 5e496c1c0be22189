# One flipped bit lost a whole spool, moved a marker, or crashed every start
- State: fixed
- Kind: loss
- Case: `bridges/flipped-bit-loses-whole-spool`, `bridges/flipped-bit-moves-marker`, `bridges/flipped-bit-crashes-every-start`, `bridges/damaged-free-list-crashes-every-start`
- Found by: an independent tester (a model)
- Test: `TestAnyFlippedBitInASpoolIsMended` in `internal/api/bridge`

**How it showed.** 0 of 50 markers came; or one came at latitude 41.25 for 51.25; or the bridge panicked at each start.

**Cause.** bbolt checks only its first pages, and the bridge trusted the rest.

**Fix.** Each record has a CRC, which finds a flipped bit, and a hash, which proves the mending. Worse damage costs the records that it hits. The third release's databases are only read, one record at a time.

**Cost.** Twenty bytes a record. A flipped bit inside a body that the third release wrote still cannot be seen. Three cases had to be ported to the new format.

**The ports.** A second reader made them, and left the verdicts as they were. Each passes, and fails on the third release. All 50 markers come.

```diff
--- bridges/flipped-bit-moves-marker.py
+++ bridges/flipped-bit-moves-marker.py
@@ -17,0 +18,3 @@
+for found in re.finditer(rb'uid="marker-020"[^>]*><point lat="5', open(path, "rb").read()):
+    flipped += 1
+    CONTROL or flip_bit(path, found.end() - 1, 1)
--- bridges/flipped-bit-crashes-every-start.py
+++ bridges/flipped-bit-crashes-every-start.py
@@ -11,0 +12 @@
+places += [found.start(1) for found in re.finditer(rb'"lane":(0)[^{}]*\},"subject":"marker-020"', open(path, "rb").read())]
```

A spool has no free list now. In `damaged-free-list-crashes-every-start`, the five lines from `page =` go under an `else` of this, which flips a bit in a record's length:

```python
if path.endswith(".spool"):
    CONTROL or flip_bit(path, data.rindex(b'm{"id"', 0, data.index(b"marker-020")) - 15, 128)
```
