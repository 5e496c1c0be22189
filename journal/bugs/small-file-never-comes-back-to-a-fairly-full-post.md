# A small file never comes back to a fairly full post
- State: fixed
- Kind: hang
- Case: names2/small-file-never-comes-back-to-a-fairly-full-post
- Found by: an independent tester (a model)
- Test: `TestOnlySmallFilesComeBackToAFairlyFullPost`

With 38 of 400 MiB free, a post took 1,000 updates but did not recover a plan of 3 bytes.

**Cause.** Every stranded file waited for a tenth of the disk to be free, whatever its size.

**Fix.** Files that lie in 1,024 packets or fewer, all together, need only half of that room, which costs the stream those packets.
Below that half, or beside a large stranded file, a small one still waits for room, and the status does not say that this is why.
