# A feed of bare figures swallowed a typed "112"

- State: fixed
- Kind: promise
- Case: `feed-of-figures-swallows-a-typed-number`
- Found by: a tester (a model)
- Test: `TestTypedFiguresOutlastAFeedOfAnotherForm`

**How it showed.** Beside a feed such as `0.53`, a typed `112` or `51.81, 5.06` was folded into the feed's card, and soon pushed out of it. No release had listed either.

**Cause.** Every text with no words had the one pattern.

**Fix.** A whole number and a pair of coordinates that have no subject each have a pattern of their own, on the same shelf, so no more words are kept.

**What it cost.** Nothing tells a typed number from a feed of whole numbers with no subject, so that still takes it in. The same goes for coordinates.
