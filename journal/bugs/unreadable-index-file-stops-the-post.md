# An index file that could not be opened stopped the post for good
- State: fixed
- Kind: hang
- Case: `storage/unreadable-index-file-stops-the-post`
- Found by: an independent tester (a model)
- Test: `TestANodeStartsWithoutAFileThatItCannotOpen` in `internal/protocol/ledger`

**How it showed.** With a flipped bit in the file's inode, the post took none of 10 updates, also after a restart.

**Cause.** Only a missing or damaged table had the index rebuilt. Any other error was expected to pass.

**Fix.** Every error but a shortage of open files or memory has it rebuilt from the log.

**Cost.** A passing error now costs a reading of the whole log.
