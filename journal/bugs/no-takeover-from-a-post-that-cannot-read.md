# A post whose card kept failing to read held on to its role, and the site all but stopped
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASpareStandsInWhileThePostsReadsKeepFailing`

**How it showed.** The post's card failed half or all of its reads, and still wrote. The site got 0 to 23 updates a second of 100, the post said `accepting`, and a ready spare never took over. 89f110f has it too.

**Cause.** Only trouble with writes counted as a failing disk. And the log dropped packets from memory as soon as they were synced, so the post lost its own newest ones.

**Fix.** A disk is flaky once it has failed to read something new in three different seconds, and until 30 s pass with no more of that. A bad sector fails in one place, and does not count.
A flaky disk counts as failing, and its log keeps all that it may in memory. The finder's script then got 100 a second, with half and with all reads failing.

**Cost.** Up to 19 MB of memory, and a hand-back waits 30 s longer after such errors. If the node then reads nothing from its card for 30 s it takes the role back, and may lose it again.
