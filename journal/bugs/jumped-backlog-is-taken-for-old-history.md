# A backlog that the live run had jumped was never hurried
- State: fixed
- Kind: promise
- Case: kept trials `8200129` and `930043`
- Found by: those trials, when a change moved their timing
- Test: `TestAGapThatAJumpLeftIsOwedWithinTheMinute`, and `TestTrialsThatOnceBrokeAPromise`

**How it showed.** A tablet that had never been away was still 12 s late a minute after the last change, which broke `admission` and `delay`.

**Cause.** It fell 3 s behind, and its live run jumped. A gap that appears on a site that has been still for 16 s was taken for old history that a reader has only now asked for, which no promise hurries. So the tablet left its backlog 7% of its links, and jumped again and again.

**Fix.** That is assumed only of a tablet that has not just been lagging. The trial's p99 is then 1.3 s.

In `930043` a tablet finished 3 s late, though the post had all but stopped for 40 s. Its plan had under a second to spare, and links lose some seconds in turning from the live run's backlog to the gap behind it. A tablet that has both now allows 2 s for that.

**What it cost.** The post may slow for a short history that a reader asks of a lagging tablet, within a minute of a change. It slows up to 2 s sooner for a tablet with a gap.
