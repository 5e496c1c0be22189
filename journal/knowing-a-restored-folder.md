# Knowing a restored folder

A post that is restored from a backup has a whole log. If every tablet that knows better is out of reach, it resumed after 30 s, and gave out used numbers.
Its bytes, and all that it hears, are those of a post that stopped when the backup was made. That one must resume by itself. So only something outside the bytes can part them.

| option | backup replaces the folder | backup is copied over it | what else |
| --- | --- | --- | --- |
| Never resume with two last neighbours silent | Only if its neighbours are the same as at the backup | The same | Ends the promise that a whole post resumes within 30 s |
| A file's inode number | Mostly: ext4 gives freed numbers out again | Missed | Changes at each mount of exFAT |
| A file's time of last change | Caught | Caught by `cp`, missed by `rsync`, which skips an unchanged file | `chown` and a hard link change it too |
| A file's time of birth | Caught | Missed | Not every file system has it |
| A file whose name counts up | Missed | Caught, since copying deletes nothing | A rename each second |
| **One file with both of the last two** | Caught | Caught | |

The first four rows were reasoned, not run. The last is `election/anchor.go`. The record is saved before the file takes its next name, so a crash never leaves the name ahead of it.

It costs a save of the state and a rename each second while the stream grows. A post that was moved by copying its files waits once for every tablet, or for `promote`.
It misses an image of the whole disk, and a backup that is copied over within a second of being made. Where files have no time of birth, [the time of its last change](bugs/backup-without-birth-times-uses-numbers-again.md) stands in. The simulator's
old disks are images, so it keeps no anchor, and the checker still allows a branch after one.

## The finer rules

[The manual](../docs/design/durability.md#terms) gives the main rules. These complete them.

A doubt lasts as long as its grounds. One that is proved lasts until a term opens. If the end of the log has only failed to read, its length is judged once it has been read or fetched again.
If the post's record has, the log is judged as it was at the start, once that record can be read.
A tablet's bare word that it holds more counts until that tablet is revoked.

A backup that replaces the folder brings an anchor with another time of birth. One that is copied over the folder leaves an anchor with a later number than the post's record,
or a log that goes far beyond that record. An image of the whole disk shows neither.
Where files have no time of birth, the inode's generation stands in for it. Where they have neither, a backup brings an anchor that has changed since the post last renamed it. A restored folder also forgets any promotion.
An earlier release's folder has no anchor. It is taken for a backup if its state files have not been written to since they were made, if `ledger.state` has changed
since its last write, or if `lock` has been written to.
