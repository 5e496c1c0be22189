# After a state file was cut, every save seemed to work and could not be read
- State: fixed
- Kind: security
- Case: `storage/state-file-cut-while-running-never-saves-again`
- Found by: an independent tester (a model)
- Test: `TestAValueSetAfterItsFileWasCutCanBeRead` in `internal/protocol/store`

**How it showed.** A revocation that was saved after the cut was gone at the next start.

**Cause.** A save wrote into the file at the places that it remembered, and never looked at its length.

**Fix.** A file of the wrong length is replaced.
