# A spare whose clock had stood still let an older value stand after a split
- State: fixed
- Kind: wrong
- Case: `remains/spares-slow-clock-reopens-a-closed-road`
- Found by: a tester (a model)
- Test: `TestASpareWhoseClockStoodStillTakesThePostsTimeFromItsVoters`

**How it showed.** A spare was off for 20 s, was promoted, and accepted "closed" after the post's "open". Once the sides had met, every state said "open", marked only `recovered`.

**Cause.** A spare goes on from the post's time, but after a restart in a split no post can tell it that. Its own clock then dated its side.

**Fix.** Such a spare asks its voters for the time, in an added field. Tablets count on from the last packet, so theirs is never early. It takes the second latest, if that is over 3 s and under a week ahead of its own.

The first attempt marked as `unjudged` each recovered value that only an unchecked clock called the later. It was dropped: the value stayed wrong, and the last release's maps order `unjudged` values by their terms, so they would have gone wrong where the clocks were right.

**What it cost.** 2 bytes in such a spare's calls, and about 8 in each answer. Clocks still decide wrongly where fewer than two voters have run since the last packet, where they run the last release, or where the post itself restarts with a slow clock in a split.
