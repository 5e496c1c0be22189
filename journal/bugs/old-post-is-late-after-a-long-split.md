# An old post misses `delay` while it catches up after a long split
- State: fixed
- Kind: promise
- Case: the audit's `long-branch`, K34
- Found by: the audit
- Test: `TestABacklogIsNotMadeLongWhileLinksGetGoing` in `internal/protocol/admit`

**How it shows.** Both sides of a split accept for 80 s. The old post needs 60 to 65 s after the heal to catch up, and its last seconds of lag then drain slowly, inside the judged time. Its p99 was 3.9, 6.8 and 6.1 s in three runs on a busy machine, where 5 s is due. Two later runs passed. Nothing is lost.

**Cause.** The backlog at the heal is 44.7 s of the old post's links, which is just short. Its intake is averaged from the links' slow start, so for about 7 s the backlog looks long.
The post runs free meanwhile and adds 2,400 packets, which cannot be cleared in time.

**Fix.** Judging the backlog by an intake that allows for one lost second gave a p99 of 1.2 to 1.3 s in three runs, against 1.5 to 7.4 s in six without.

**Cost.** A backlog within a second of the line now counts as short, so the post may slow for it. The kept trials pass.
