# A tablet whose disk had hung stood still when a split healed
- State: fixed
- Kind: hang
- Case: `core/hung-disk-freezes-a-holder`
- Found by: an independent tester (a model)
- Test: `TestBranchesAreWrittenOnlyByTheDisksJobs` in `internal/protocol/ledger`, `TestALogThatARunningNodeOpensWritesOnlyInJobs` in `internal/protocol/store`, `TestAFileThatIsOpenedToReadAsksForNoWriting` in `internal/base/vfs`

**How it showed.** A tablet's file system was frozen. It said so, and went on delivering from memory. When it heard of a newer term, it stopped relaying and answering.

**Cause.** It opened a log for the branch on the node's loop, and that wrote and synced a header there.

**Fix.** A log that a running node opens leaves its header to the first job. I then ran all the ledger's tests with a disk that reports any write outside a job. That found the same in the opening of a file which is set aside,
which is fixed too. The only other is the sync with which a post or spare opens its index, once, as it starts.

**A wrong guess.** With no write left on the loop, the case still failed. A frozen file system also holds up `open` for writing, even of a file that does not exist, and every file was opened that way. So a reader of old history could
have frozen the node too. What the loop reads is now opened only to read.

**Cost.** None.
