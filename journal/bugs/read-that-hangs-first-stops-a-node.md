# A card that hangs in a read, before any write has hung for 2 s, stops its node
- State: fixed
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestADiskThatHangsHoldsUpOneReadAndAFrozenOneIsStillRead` in `internal/base/vfs`

The loop leaves reads to the disk's jobs only once a job has hung.

**Fix.** Once a node has started, every read of its loop has 2 s, whatever the jobs are doing. The rule that made a disk suspect is deleted.

**Cost.** A goroutine and a copy for each read from the disk, which was not measured. A sound card that takes over 2 s for one read has that file read again by the jobs.
