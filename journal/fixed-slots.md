# The log has fixed slots, not appended records

## The problem

The first plan was the usual log: append records with a CRC each, and keep an index of offsets. But packets do not reach
a tablet in order. One that was away writes at two places at once, the live stream and the history behind it. A damaged
or forged packet must be replaced in the middle of the log. And a node with 78 million packets must start in under 2 s,
with no more memory than a new one.

## Options

`BenchmarkAlternatives` in internal/protocol/store keeps the I/O of each. It fills one segment with 1,064-byte packets, six to a
sync. These are ranges over three runs on a shared virtual ext4 disk.

| layout | bytes a packet | write and sync | random read |
| --- | --- | --- | --- |
| Append-only, index in memory | 1,070 | 209–242 µs | 0.95–0.99 µs |
| **Fixed slots** | 1,156 | 223–257 µs | 0.92–1.06 µs |
| Fixed slots in a file first filled with zeros | 1,156 | 106–109 µs | 0.86–0.92 µs |

Speed does not separate the first two. Append-only saves 7% of the disk on full packets, and much more on a stream of lone
small updates. But its index would be 8 bytes a packet, 624 MB at 78 million, so it would have to go to disk and have its
own checksums and recovery. Its bytes would also depend on the order of arrival, so simulated disks could share nothing.
With slots, holes, repair and reading from any number need no code of their own. The wasted room is bounded by the packet
rate, which is what a disk is sized for anyway. I chose slots.

Filling with zeros halves the sync, since the filesystem has no size or extent to commit. It lost because it writes every
byte of the stream twice on flash, and makes every start read a whole segment, to save 0.13 ms on an acknowledgement that
crosses radio links of 2.5 ms a frame or more.

## Knowing what is held without reading it

With no index, a start must learn the holes some other way. I considered three and built the last.

- A list of held ranges in its own file costs a second sync for each flush, or else lags and needs a scan as well.
- Renaming a finished segment makes a start one directory listing. But the loop opens files by name while the disk's
  goroutine renames them, and a lost race would look like damage.
- A finished segment grows by one byte. A start takes each file's size and reads only the unfinished ones. It also
  notices a file that was cut short.

That starts in 0.6 ms at 1 million packets, 5.4 ms at 10 million, and 34 ms with the 4,761 files of 78 million.
Segments of 16,384 packets keep the unfinished one cheap: 12 ms for the whole start, with its pages dropped from the cache.

A random read costs 1.1 µs while the log fits the eight files that are kept open, and 6 to 8 µs beyond that, the
difference being an open and a close. Readers and neighbours go in order, at 0.9 µs, so I left it.

## Torn sectors

A new slot shares a sector with the synced one before it, as an appended record would. Padding each sync to a page would
end that, but the bytes would then depend on when each node synced. I rely on the disk to leave neighbouring bytes alone.
If it does not, the CRC finds the loss, and an accepted packet has two other copies.

## Three ways to vouch falsely

- **A killed process leaves its writes in the page cache.** The next one reads good CRCs from data that is on no disk.
  So a start syncs the directory and each unfinished segment before reading them.
- **A failed sync may drop the pages, and the next sync then succeeds.** So packets stay in memory until a sync has worked,
  and are written again after one fails. The real folder also drops the file's cached pages on a failure, for the sake of a
  node that restarts just then. That last step has not met a really failing disk.
- **Two alternating copies of a small value hide damage.** A flipped bit in the newer looks like a torn write, and the
  older silently wins, which would undo a promise or a high-water record. So each generation is written twice.

I planted 13 bugs, such as a missing sync or a CRC not bound to its number, to see whether the tests would notice.
Two got through at first, both syncs at start. I had assumed that losing power at every write covered them, but it never leaves
anything in the cache. A test that kills the process at each write, restarts it and only then cuts the power catches both.
