# After a burst, the post can hold its pace far under the cut for 5 s
- State: fixed
- Kind: promise
- Case: kept trial 694
- Found by: the campaign
- Test: `TestAWaitForThePostsDiskIsNotTakenForTheCut` in `internal/protocol/admit`

**How it showed.** A minute after the last fault, a burst comes at 86 s. The pace rose to 696, and then stayed at 237 for 5 s, with a cut of 594. The p99 delay was 5.54 s.

**Cause.** The post's disk has room for two small segments, and released the burst in lumps. For a second the post admitted 690 packets, and the mesh was given 230. The governor took that second for a test of the cut.

**Fix.** The mesh counts as loaded only while it is given what is admitted.

**Cost.** None was seen.
