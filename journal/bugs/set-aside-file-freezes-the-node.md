# A file that was set aside for its read errors froze the node
- State: fixed
- Kind: hang
- Case: `records/set-aside-file-freezes-the-node`
- Found by: an independent tester (a model)
- Test: `TestANodeWaitsForNoReadOfAFileThatItHasSetAside` in `internal/protocol/ledger`

**How it showed.** A tablet held a branch, and a file of its log gave errors from a real device. Just after it set the file aside, it gave no status for 5 s. A card that takes a second over each error would have held it for hours.

**Cause.** The file was opened like any log, in the node's own loop. That reads every slot, or trusts the seal of a full file and leaves the shelf to read them there.
The tester found the loop in `restore`, where each failed read had the whole block read again to mend it.

**Fix.** A running node opens such a file with all its packets lost, and reads none. The disk's jobs try them, as they do any lost packet, and only what they have read is shelved.

**Cost.** After a restart, the file's packets are offered only once a job has read them again.

**Not done.** The tester also proposed to bound `restore` by the packets that it tries. A file that reads well and then fails as a whole is still read in the loop until its packets count as lost.
With slow errors on all its files, a node that was restarted still gave no status 10 s later, in one of two runs. It lost nothing. That is not traced.
