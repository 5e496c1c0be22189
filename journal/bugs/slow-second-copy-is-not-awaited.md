# A tablet shed on one proof when the second copy was slow, though the site had room for it
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo` in `internal/protocol/ledger/keep`, and `TestFullTabletsKeepEverySecondCopyAndTheSiteGoesOn` in `internal/protocol/ledger`

**How it showed.** A spare lacked an old segment, and its disk stalled for a minute. After 15 s a tablet that was one segment over its quota deleted its own copy, though the stream stood still. The post had the only one.

**Cause.** To wait for the second copy can stop the site, but only where new updates wait and the post cannot do without that tablet as a witness. Then it is [K8](K8.md). The timer asked neither.

**Fix.** A tablet that the post can do without keeps its copy, stops storing, and goes on delivering. One that it needs goes by one proof, and only once the stream has grown. No message is new:
the roll shows whether two other tablets are storing, and the post's beat shows whether it has found witnesses after all.

**Cost.** Beside a spare that stores nothing, with four full tablets, acceptance paused once for 1.7 s while the post took another witness. Where the two stand-ins could not write either, it paused once for 7.6 s.
With two tablets no update waited a second. A tablet that has stepped aside saves no new updates until the second copy is made. Those are on three other disks.

| tried | what happened |
| --- | --- |
| Ask at each look whether the post has stand-ins | All tablets are over their room for a moment at each new segment. The one that had stepped aside then gave way, and no second copy outlived a segment. Now only the post can recall it. |
| Let it store again whenever it has shed a newer segment | It came and went as a witness, and acceptance paused for 1.6 s at every segment. |

The timer that was left lost updates too, and [has since gone](../no-timer-for-a-second-copy.md).
