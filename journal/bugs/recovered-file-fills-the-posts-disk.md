# A recovered file could fill the post's disk
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestABranchsFilesWaitWhileThePostsDiskIsNearlyFull` in `internal/protocol/ledger/rescue`

**How it showed.** Only in the test. A post with a twentieth of its disk free went on recovering a branch's file.

**Cause.** Only a put checked for room.

**Fix.** A branch's files wait while the post has under 256 MiB free, or under a tenth of a smaller disk. Its other updates go ahead.
[Another design](../lost/recovered-parts-wait-as-a-put-does.patch) queued recovered parts with those of puts. It was written at the same time as [the one in use](recovered-file-starves-the-stream.md), and the two were not compared.

**Cost.** The branch stays stranded until room is made.
