# Following a log

Its rules for files and matches have since been [replaced](proving-a-line-new.md).

## The problem

`publish --follow` kept no position. Each run read every old file again, and offered line *n* under counter *n*, so the post dropped what it had.
That is exact while every file is kept as it is, and loggers do not keep them. One deleted file had every later run refused. Eleven earlier bugs had
each added a rule about names, since names alone said what had been read.

## Where to go on from

| option | a rerun on another machine, with the oldest file gone | verdict |
| --- | --- | --- |
| A saved position alone, as log shippers have | Refused, or repeats all | Not enough: the runbook needs that rerun |
| A publisher for each file, named by its first line | Works if first lines differ | Fails for files with a heading, and strands what earlier releases began |
| Offer the log at each shift until the post agrees | A wrong guess past the end is published | Unsafe |
| **A position, and the post's list of what it accepted after that** | The lines are found by their text | Chosen |

Only the last was built. The position is then only a starting point, so it is saved every 5 s and not for each line. A kill, a lost position and a second run
under the same key are all one case. The search through orders of files is gone.

The match is the longest run with which the published lines end and the log begins. That holds for readings that recur. Plain membership was rejected as the first rule,
since a deleted "level 3" would hide a new one. It is the second rule, for logs whose lines are mostly unique, and covers other orders and a copy that lacks the last lines.

## Which file is which

A file is known by its inode, and otherwise by its length, its first and last 256 bytes and a checksum. Names only find files and order new ones.

A seeded test takes a logger's rotation a step at a time, with half-written lines, copies and archives, and lets the follower look or restart between any two steps.

| rules | of 1,000 seeds, failed |
| --- | --- |
| The first draft, which passed every written example | 22 |
| An old file that goes on from the log's start in another way shows that the log is new | over 100 |
| The same, unless that file is itself a copy | 4 |
| A deleted file that has found its copy claims no other | 0 |

The wrong guess was that a log with the same inode and the same first bytes is the same log. One that holds only its heading passes that test after every rotation.

Nothing can tell an emptied log that has regained the very same lines from one that was left alone. Nor, with no position, can anything tell how many of a run of equal lines were deleted. A second reader
[upholds both](bugs/equal-lines-pass-for-published-ones.md), but found that without the checksum the samples [missed more than that](bugs/refilled-log-is-known-only-by-its-ends.md).

## Idle cost

Beside 168 old files it took 13% of a core, and takes 0.8%. It looks at the log and its predecessor 20 times a second, and lists the folder when the log is replaced, and otherwise less often the more files there are.
inotify would save the rest, but misses changes on network disks, so the polling would have had to stay as well.
