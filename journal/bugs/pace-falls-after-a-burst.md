# After a burst, the post can hold its pace far under the cut for 5 s
- State: fixed
- Kind: promise
- Case: kept trial 694
- Found by: the campaign
- Test: `TestAWaitForThePostsDiskIsNotTakenForTheCut` in `internal/protocol/admit`

**How it showed.** A minute after the last fault, a burst comes at 86 s. The pace rose to 696, and then stayed at 237 for 5 s, with a cut of 594. The p99 delay was 5.54 s.

**Cause.** The post's disk has room for two small segments, and released the burst in lumps. For a second the post admitted 690 packets, and the mesh was given 230. The governor took that second for a test of the cut.

**Tried, and undone.** In [a patch](../lost/a-wait-for-the-posts-disk.patch), the mesh counted as loaded only while it was given what was admitted. The drawn site `tight-far-1` then got 75% of its cut.
By reading, a leap of the pace looks like such a wait.

**Fix.** A mesh that is given what is admitted has a round trip of that on its way. With under half of that outstanding, nothing lowers the peak. A leap of the pace leaves more outstanding, so the two are not confused.
Trial 694 passes on 20 seeds of 20, as it did before, so only the unit test shows the fix.

**Cost.** None was measured.
