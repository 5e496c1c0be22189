# A stick hid that a restored post's log was old
- State: fixed
- Kind: wrong
- Case: `branches/stick-hides-that-a-post-is-old`, `operator/stick-hides-that-a-restored-post-is-old`
- Found by: an independent tester (a model)
- Test: `TestAStickDoesNotHideThatAPostIsOld` in `internal/host/stick`

A post was restored from a backup, and filled from a newer stick. It resumed by itself, and gave out used numbers. Without the stick it would have waited.

**Cause.** A post learns that it is old by hearing of more than it has. The import took that evidence away, and recorded no doubt.

**Fix.** Before it writes a packet, an import saves the doubt if the stick goes further than the post's log or record ever did. A stick that only mends damage raises none.
[The anchor](../knowing-a-restored-folder.md) now catches these cases too, so the test hides it, as an image of the disk would.

**Cost.** Such a post waits for every tablet, or for `promote`, as the manual always said.
