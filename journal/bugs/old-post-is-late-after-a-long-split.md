# An old post misses `delay` while it catches up after a long split
- State: open
- Kind: promise
- Case: the audit's `long-branch`, K34
- Found by: the audit
- Test: `test/open/terms/old-post-is-late-after-a-long-split.py`

**How it shows.** Both sides of a split accept for 80 s. The old post needs 60 to 65 s after the heal to catch up, and its last seconds of lag then drain slowly, inside the judged time. Its p99 was 3.9, 6.8 and 6.1 s in three runs on a busy machine, where 5 s is due. Two later runs passed. Nothing is lost.

**Cause.** Not traced. Just before the post began to send a beat each second, three runs gave 5.1, 6.0 and 1.4 s. Just after, they gave 7.3, 8.5 and 7.7 s. So the miss is older than that change, which may add about 2 s.

**Left to try.** Run it on a quiet machine, on both sides of that change, and trace the post's pace as the backlog ends.
