# A valley of 6,000 is 5 to 15 s stale
- State: open
- Kind: promise
- Case: N86
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/valley-of-six-thousand-is-stale.py`, which CI does not run

The valley of 6,000 is up to 6.9 s stale at the 95th percentile and 12.6 s at worst, and returning tablets need 128 s.

At 89f110f the evidence was in a0f3c684; performance.md.

One machine can simulate it, but no small site is known to show it. [The valleys of 450 to 2,000](../a-far-end-that-comes-and-goes.md) were at most 5.1 s stale at the 95th percentile. The script draws the valley of seed 1, which gave 6.9 s on 1920755a. It takes hours of processor time, and has not been run to its end since.
Stand-ins of 150 and 450 tablets, in a strip with churn and a dead post, did not end within 150 and 200 s on one core of an overloaded machine, so they gave no figure.
[A valley with cells](valley-with-cells-is-stale.md) misses the same promise with 80 tablets, but may do so for another reason.

**Since [the rules for mass returns](../mass-returns.md),** the tablets that return to the valley of 6,000 need 19 s past their phase, from 88. The others are still 6.4 s stale, and 8.8 s in a valley of 3,000, in one run each.
Most of that is the start: the first post accepts nothing for 8 s, and then admits less than the load until 26 s. The storm under churn adds up to 4 s at the far end.

[Its latest figures](../where-the-time-goes-when-machines-fail.md) are 6.4 s at the 95th percentile, mostly from the start, and 15.3 s where whole slices lose power. The worst was 17.2 s.

**At 9d2ed922,** with an unwatched takeover, a new seed is 4.7 s stale, and two valleys of 3,000 are 4.4 and 4.3 s. The aims are 3 and 2.5 s. [Those runs](../mass-returns.md#large-valleys-on-new-seeds) broke no promise. The test's own seed was not run again.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the choice of links. [A fluid model](../mass-returns.md#results) leaves only the trip and the 3.3 s of a takeover.

**[A new post's first seconds](../riding-a-vast-site.md)** no longer leave a pile that lasts. With a takeover and no other fault, one run of 55 s was 5.1 s stale, with a median of 2.7 s. The whole hour was not run again. In it, a tenth of the tablets lose power in a burst, and readers then fall 5 to 7 s behind a post that is itself 4 s late.
