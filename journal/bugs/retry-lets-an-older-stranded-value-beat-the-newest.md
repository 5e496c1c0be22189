# After a branch, a retry on the winning side lets an older value replace the newest
- State: open
- Kind: wrong
- Case: `names2/retry-lets-an-older-stranded-value-beat-the-newest`
- Found by: an independent tester (a model)
- Test: `test/open/names2/retry-lets-an-older-stranded-value-beat-the-newest.py`

**How it shows.** The loser has "open" (keyed) and "one lane". Later the winner has "closed", and a retry of "open". The state ends at "open", as at 89f110f, though "closed" is the newest.

**What is fixed.** "one lane" was recovered unmarked, and took the state. The retry was dated back to its first copy, and the value that it had replaced was forgotten.
The post now remembers the last update of a subject from each of nine publishers, and judges a stranded one against all that retries have replaced. `TestWhatARetryReplacedStillSupersedesAnOlderValue` fails without that.

**Proof.** This is for the rest. In run 1 the loser has accepted "open" under its key. In run 2 it has accepted nothing, and never returns. The winner cannot tell them apart, and was promoted so as not to wait.
So in both it delivers "closed" and then "open", unmarked. An exact state is the fold of the stream. For run 1 to end at "closed", the stream must have it a second time, or the state must differ from the fold.
The first breaks `prefix`, and the second the promise of an exact state.

**Weighed, and not built.** A marked second copy of "closed" would put the state and the screens right, but the checker would need an excuse for a repeat.
A record that only the state reads would leave the stream's readers at "open", and the screens with neither value.

**Objection.** An independent tester (a model) holds that a signed correcting record would keep the state right. The proof takes the state for a fold of updates alone, so it does not rule out such a record, which the post would log once it has learned of the first copy.
The reason above for not building one is about the stream's readers, and is no proof for the state. Nor does the proof cover [a newest value that is yet to be recovered](third-side-loses-to-a-retry.md).
