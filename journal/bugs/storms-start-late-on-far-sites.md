# On a far site, the first seconds of a storm could be over 5 s late
- State: fixed
- Kind: promise
- Case: K31
- Found by: the campaign
- Test: `TestLinksAreLessPatientOnlyAtTheStartOfAStorm` in `internal/protocol/admit`, and the kept trial `storms-on-a-far-tight-site`

**How it showed.** A drawn day with storms, on a far site whose cut is 259, had a p99 of 5.1 s. The post knew the cut, and planned for 258. No queue stood, but readers lacked 3.3 s of the stream five seconds into each storm.

**Cause.** Links forget what to pass on when the pace leaps. While they learn again, 9% of what a block needs comes as repairs, and a full link puts those off for up to 2.5 s in case they come another way.

**Fix.** If offers wait within 6 s of a load under a third of the cut, links wait half as long. That day's p99 is now 4.6 s, and two other seeds went from 5.0 and 5.5 s to 5.0 and 4.9 s, just inside the promise. One of them still misses `rate`.
Of 30 other far or lossy days with uneven loads, six are 0.4 to 1.0 s fresher, and none is over 0.15 s later.

**What failed.** Admitting 7% less in those seconds left all three seeds late. Halving the wait whenever offers had waited under 6 s broke the kept trial `three-ways-that-fade`. Its load rises slowly, so its links have already
learnt, and the wait is of use.

**Cost.** The worst share of five of those days fell by 2 to 6 points, to 0.93 or more. [Two of them](K31.md) still break a promise.
