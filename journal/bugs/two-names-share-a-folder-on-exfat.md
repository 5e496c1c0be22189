# Two Greek names shared one folder on exFAT
- State: fixed
- Kind: promise
- Case: `operator/two-names-share-a-folder-on-exfat`
- Found by: an independent tester (a model)
- Test: `TestNamesThatACaselessDiskWouldJoinAreRefused` in `internal/host/enrol`

Lower case keeps the two forms of sigma apart, and exFAT does not. Three members got two folders, with exit 0.

Names are now compared by simple case folding. Folder names stay as they were, so old sites open. Each folder is also made with a call that fails if it exists, which catches whatever else a disk joins.
Upper case was not used, since it would join the Turkish dotted and dotless i.
