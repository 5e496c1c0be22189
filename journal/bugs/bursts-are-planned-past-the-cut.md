# Bursts on a far site were planned past the cut, and came late
- State: fixed
- Kind: promise
- Case: `lake-far-441-photos`
- Found by: review
- Test: `TestTrialsThatOnceBrokeAPromise`, with that trial and `mixed-far-770177-shifts.yaml`

**How it showed.** A far site with bursts of photos had a p99 of 5.3 to 6.0 s on each of six seeds. It was one part of [a wider bug](K31.md).

**Cause.** A search plans for 1.3 times the peak until links report a shortfall. A burst of 4 s is over before that shows, so no search ended, and each burst was planned for 515 on a cut of 466.

**Fix.** Once a load has ended in the middle of a search on a still site, only one that has lasted for a trip and 3 s gets the large step.

The first form gave small steps to every new load. It mended a second lake too, but a load that came in shifts then ended its search at 326 of a cut of 589.

| seeds that keep every promise | `lake-far-441-photos` | `lake-far-7302-photos` | `mixed-far-770177-shifts` |
| --- | --- | --- | --- |
| Before | 0 of 6 | 0 of 6 | 4 of 4 |
| Small steps for every new load | 6 of 6 | 6 of 6 | 1 of 4 |
| The same, and no search ends meanwhile | 3 of 3 | 3 of 3 | 1 of 3 |
| Only after a gross shortfall | 1 of 3 | 1 of 3 | 3 of 3 |
| **Only after a search was cut short** | 3 of 3 | 0 of 3 | 3 of 3 |

The last won since it left none of the three worse than before, and mended one. Links could also ignore the waste in blocks from before a leap. Alone, that mended 2 runs of 12, and it broke two other days and a ring ([the patch](../lost/old-blocks-teach-nothing.patch)).

**What it cost.** After such a burst, a lasting load takes small steps for its first seconds.
