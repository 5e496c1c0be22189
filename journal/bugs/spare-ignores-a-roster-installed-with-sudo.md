# A spare passed over a roster that it could not read, in silence
- State: fixed
- Kind: hang
- Case: `operator5/spare-ignores-a-roster-installed-with-sudo`
- Found by: an independent tester (a model)
- Test: `TestANodeSaysThatItCannotReadACopiedRoster` in `internal/node`

**How it showed.** The spare ran as the package's user, and a new roster came by `sudo tidecast site install`. The spare went on asking for that copy. When the post died, it took the role and refused everything.

**Cause.** The file was root's, and the error in reading it was dropped.

**Fix.** Key files are given to their folder's owner. A file that still cannot be read, as after `sudo cp -p`, is named in the status with the error. The change of owner was checked only by the tester's script, since it needs root and a second user. It costs nothing.
