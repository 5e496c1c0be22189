# An idle post went on calling its disk failing, and crews went on seeing a published report as waiting
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign, at seed 4611686018435488193
- Test: `TestAnIdleNodeStopsCallingItsDiskFailingOnceItsReadsHaveLongWorked`, and `TestTrialsThatOnceBrokeAPromise` with `idle-post-trusts-its-disk-again.yaml`

**How it showed.** The post's reads failed for 8 s, and a tablet that had lost its disk retried an old position meanwhile. Four tablets showed that as not known to have reached the post, until the run ended 65 s later.

**Cause.** [A flaky disk](no-takeover-from-a-post-that-cannot-read.md) is trusted again after 30 s, but only a log with a job to do looked at the time. The site had gone idle, so the post's pulse said "failing" until its next scrub.
Tablets bring no heard report to a failing post.

**Fix.** The log wakes when that time is up. This alone took the report off the screens at 68 s, which was 3 s too late: a routine report waits 20 s for the stream to show it.
The stream shows no second copy of a retry, so one that may be a retry now waits only as long as an urgent report.

**Wrong guess.** We first thought that the retry's keepers had let it go without telling the board.
