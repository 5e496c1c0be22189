# A folder that had lost its packets and its mark was read as empty, with no error
- State: fixed
- Kind: wrong
- Case: trial 910129
- Found by: the campaign
- Test: `TestAFolderThatHasLostItsMarkAndItsPacketsIsNotTakenForEmpty` in `internal/host/stick`

**How it showed.** The post's only segment was deleted while the stream was idle, and then `ledger.state`. `read` and `export` gave 0 of 45 updates, and no error.

**Cause.** A state file that is damaged was reported, and one that is gone was taken for one that had never been written.

**Fix.** A folder that knows a term must have had that file, so its absence is reported like damage. The trial is kept.

**Cost.** None.
