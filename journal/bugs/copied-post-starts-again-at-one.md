# A post that was copied by hand starts again at update 1 beside unused tablets
- State: open
- Kind: wrong
- Case: N48
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestNothingInReachShowsAPostThatItsNumbersAreUsed`, which pins it

A post copied by hand, or rebuilt from a second key stick made before the install, starts again at update 1 beside tablets that were never used. Holds in part: only while a first start needs no act of the operator. Fix: an explicit "this site is new" at the first start, in place of a file that copies carry.

At 89f110f the evidence was in promises.md; bugs/rebuilt-post-starts-again-at-one ("fixed").

**Proof.** In one run a new post starts beside two unused tablets, and must accept. In the other, a copy of its folder has first accepted updates with two others, which are now away. The test finds the same keys and bytes in reach in both.
So it accepts in both, unless every first start waits for all tablets or for a word from the operator. The first breaks `admission`. The second stops every new site that is started unattended, and a word in a service's file is copied too.

A tester (a model) found the proof sound. It stays open, since the proof assumes that such a post must go on with no word from the operator, and asking for one is a fix that is left to try.
