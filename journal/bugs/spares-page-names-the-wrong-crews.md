# A spare's page told the operator to radio the wrong crews

- State: fixed
- Kind: wrong
- Case: S11
- Found by: a tester (a model)
- Test: `TestASpareNamesThoseItWaitsForAsTheyAreCalledNow`

**How it showed.** Two of the panel had new call signs, and their old ones had gone to other crews. With the post and those two lost, the spare said to radio the old names, whose new holders would answer that all was well.

**Cause.** A spare knew no call signs until it was the post.

**Fix.** It [follows them in its own state](unanswered-list-names-another-crew.md), and gives both names.

**What it cost.** The memory of that state on a spare.
