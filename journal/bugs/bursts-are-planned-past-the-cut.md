# Bursts on a far site were planned past the cut, and came late
- State: fixed
- Kind: promise
- Case: `lake-far-441-photos` and `lake-far-7302-photos`
- Found by: review
- Test: `TestTrialsThatOnceBrokeAPromise`, with those two trials

**How it showed.** Two far sites with bursts of photos had a p99 of 5.2 to 6.0 s on each of six seeds. It was one part of [a wider bug](K31.md).

**Cause.** A search plans for 1.3 times the peak until links report a shortfall. A burst of 4 s is over before that shows, so no search ended, and each burst was planned for 515 on a cut of 466.

**Fix.** On a site that has been still for 30 s, only a load that has lasted for a trip and 3 s gets the large step. All 12 runs now keep every promise, with 4.1 to 4.8 s.

Links could also ignore the waste in blocks from before a leap. Alone, that mended 2 runs of 12, and it broke two other days and a ring, so it was left out ([the patch](../lost/old-blocks-teach-nothing.patch)).

**What it cost.** A lasting load on such a site takes small steps for its first seconds. One day with fades, `bridges-far-880100-photos-fades`, lies at the limit either way: it kept `delay` on 3 seeds of 5, and now on 1.
