# A box removed its records with its disks
- State: fixed
- Kind: loss
- Case: `lab/cluster-deletes-its-own-records`
- Found by: an independent tester (a model)
- Test: `TestRecordsAreNotPutAmongTheDisks` in `internal/lab/cluster`

**How it showed.** Boxes run with `--out box-N --data .` said that they were done, and left nothing.

**Cause.** The disks go in `DATA/box-N`, which is removed at the end. Nothing compared that with `--out`.

**Fix.** The box refuses at the start if the records are in or beneath that folder. It walks up by `..` and compares files, so links and other spellings do not fool it.

Removing only the nodes' folders was the other way. The next run would then have refused the folder, or emptied it.
