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
