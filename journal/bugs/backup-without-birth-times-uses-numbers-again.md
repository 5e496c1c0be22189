# Where files have no time of birth, a restored post gave out used numbers
- State: fixed
- Kind: wrong
- Case: K16
- Found by: review
- Test: `TestAPostDoubtsAFolderThatWasRestored` in `internal/protocol/ledger/election`

**How it showed.** On Android, and on file systems that keep no times of birth, a backup that replaced the post's folder was taken for the folder itself. On Android so was one that was copied over it.

**Cause.** [The anchor](../knowing-a-restored-folder.md) showed the first only by its birth, and was not kept at all on Android.

**Fix.** The record also has a time by which the anchor was last changed. No copy can set that time, so an anchor that changed later is not the post's own. It counts only where a birth is unknown, since `chown` changes it too.
Before each rename the record allows a minute, and after it 2 s. So a crash in between raises no doubt.

**What would not do.** The time of a file that is never touched, such as `lock`: `rsync` skips that. An exact match: a power cut can undo the rename.

**Cost.** On such a disk, one more save each second while the stream grows, and a wait for every tablet after a `chown`. A disk that keeps neither time, or a restore under a clock that has been set back, gives [an image](post-restored-from-an-image-uses-numbers-again.md).
