# An overlay in memory counted as one of the three disks
- State: fixed
- Kind: loss
- Case: `disks/overlay-in-memory-loses-accepted-updates`, N97
- Found by: an independent tester (a model)
- Test: `TestMemoryIsSeenThroughOverlaysAndImages` in `internal/base/vfs`

**How it showed.** Three nodes had read-only roots under an overlay in memory, as a live stick has. Five orders were accepted with no warning, and were gone after a clean reboot.

**Cause.** `vfs.InMemory` went by the type that `statfs` gives, and an overlay gives its own.

**Fix.** It now follows an overlay to its upper layer, and a block device to what it is made of, so zram and an image on tmpfs count as memory too. The path of an upper layer often leads nowhere, since a live system mounts it before it changes its root.
So the node also tries a file. One that has no extents, and whose page stays resident after a sync and `FADV_DONTNEED`, is in memory. To refuse every overlay whose layer is out of sight would have stopped the post in any container.

**Cost.** One empty file at each start on an overlay. A FUSE file system, or a virtual machine's disk, that its host keeps in memory cannot be told from a disk.
