# The post took ten seconds to regain its pace after a tablet had caught up
- State: fixed
- Kind: promise
- Case: the kept trial `930043-seed-801`, N122
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with that trial

**How it showed.** Once digests were synced, the trial's worst tablet got 83.9% of its cut. The post admitted 25 packets/s on a cut of 80 just after that tablet was current.

**Cause.** Offers waited for the tablet's ceiling, and `judgeRadios` took that for a queue in the post's own radio. The trickle's limit then applied, and it had learnt the pace of the ceiling.

**Fix.** Offers that wait for a ceiling are no evidence there either, unless the trickle is already on. Of the trial's 16 seeds from 801 on, 2 failed before, and none does now.

**Cost.** None was seen.
