# The checker dated a branch before the forced term that made it
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `4611686018522390035.yaml`

**How it showed.** Two updates were "marked as recovered, with no branch to recover it from".

**Cause.** The mark was true. A spare opened a sure term at 5 s, across a split. At 6.22 s the first post forced a term, which accepted its own tail, and readers got the two as 135 and 137 of term 1 at 6.24 s.
They had a notice of the branch at 7.3 s. The checker asked for a cause by the time that term 1 and the spare's term had both begun.

**Fix.** Where a reader or publisher really had that update at its origin before it was recovered, the cause may be as late as the first such time. A cause is still needed.
A second reader agreed, and noted that this loosens the check in time for any cause, not only a forced term.
