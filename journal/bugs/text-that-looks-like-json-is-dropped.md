# The post's text was dropped for its first and last characters
- State: fixed
- Kind: loss
- Case: S8
- Found by: a tester (a model)
- Test: `TestThePostsTextIsListedHoweverItLooks`

**How it showed.** `[URGENT] Water is unsafe [health dept]`, `112` and a pair of coordinates never came under Messages.

**Cause.** Anything in brackets was taken for JSON or XML, and anything with no letter for a feed.

**Fix.** Only a record is left out: valid JSON with named members or nested lists, or well-formed XML with no words in its root.

**What it cost.** A feed of bare figures is listed, as one card.
