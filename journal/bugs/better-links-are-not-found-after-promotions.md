# A fast site keeps links that carry 84% of what others would
- State: fixed
- Kind: promise
- Case: seed 43008321
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `long/43008321.yaml`

**How it shows.** The links that are held have a cut of 983, and the checker finds a choice that gives 1,173. Tablets get 82% of that, where 85% is promised. The seed passes at 84a17ed.

**Cause.** Not traced. The choice of links has not changed since then, so it may be chance, and of a kind with [sites of equal cuts](many-equal-cuts-are-not-widened.md).

**Fix.** It went with [the new prices](../raising-the-weakest-cut.md), which mended those sites.
