# An idle post never read a hole that had been mended, so an old position stayed in the state
- State: fixed
- Kind: wrong
- Case: the kept trial `8100223`
- Found by: a kept trial
- Test: `TestTrialsThatOnceBrokeAPromise`

**How it showed.** A post with a hole took a crew's retried position for a new one, and marked it `unjudged`. Its log was whole 8 s later. The later position was not put back, on any node, for as long as the site stayed idle.
The kept trial had passed only because [the simulator ended it](simulator-ends-a-run-while-a-node-fetches.md) before the 15 s that a post has for that.

**Cause.** The index read mended packets only among the chores that follow a new mark. With no new update there were none, so `HasHole` stayed true and no inquiry began.

**Fix.** Each of the post's reviews looks for packets that the log has and the index lacks, whichever way they came.
A wrong guess was to call for the chores where the scheduler stores packets: history is stored in another of nine places.

**What it cost.** One look at the gaps in each review.
