# `publish --follow` repeated a log that was saved with a backup
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestFollowingGoesOnInALogThatIsSavedWithABackup` in `internal/host/logtail`

**How it showed.** After `sed -i.bak` added a line to a log of 20, there were 41 updates.

**Cause.** The new file was compared with the old only if the old had left its folder.

**Fix.** It is compared also if the old one has a backup's name: one that ends in `~`, `.bak`, `.backup`, `.orig` or `.save`. While the new one is only a beginning of the old, the follower waits. Other names may be a rotation, after which equal lines are new ones.

**Cost.** None.
