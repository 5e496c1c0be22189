# Locks without flock

Android's shared storage answers `flock` with ENOSYS, so `node`, `export` and `subscribe --cursor` failed there. A
read-only or full card cannot take a lock file at all. Going on unlocked would let two processes write one log.

| Option | Why not |
| --- | --- |
| A file made with `O_EXCL`, holding a process number | It outlives a crash or a power cut, and numbers are reused. It needs a write |
| `fcntl` locks | The same file systems may lack them, and they need a file open for writing |
| A socket bound to a name in the kernel's abstract namespace | Chosen. It ends with the process, and touches no disk |

The name comes from the device and inode of the nearest thing on the path that exists, so a symlink or a second mount
leads to the same one. The file stays open, since FAT numbers an inode only while it is in use.

It is only the fallback. The namespace is the network's, so it does not span containers or machines, and any local user
could take the name first. These choices were argued and tested, not measured; the tests make the calls fail with seccomp.

A directory sync that gives EINVAL means that the file system has none, so nothing more can be done. EIO is still an error.
