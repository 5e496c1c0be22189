# A bare number from the other side of a split gets no notice until the sides have met
- State: open
- Kind: wrong
- Case: K20
- Found by: review
- Test: `TestOnlyAWholeCursorTellsTheSidesOfASplitApart` in `internal/protocol/ledger`, which pins it, and `test/open/remains/bare-number-does-not-say-what-was-read.py`

**How it shows.** A reader has read up to 15 on one side of a split. It moves to a node on the other side, and asks for `after=15`. It gets that side's 16.

**Why no fix is possible.** A reader of the second side sends the very same request, and must be served. Until word of the branch reaches that node, nothing that it holds differs
between the two runs. [Once word has come](bare-number-skips-an-order-after-a-split.md), both are given the notice.

**What was weighed.** Refusing every bare number above the start of a promoted term would stop programs that follow the manual, at each reconnection and for good.

**Meanwhile.** Save the whole cursor, which names the term.

**A second reader upheld this.** The panel does not help: the side that keeps it has no sign that the other has forced a term. Forced terms could keep their numbers apart only by leaving a gap, which `prefix` forbids.

**Opened again.** A third reader (a model) did not uphold all of that. Holds in part: true once two posts may use one number, but that is the design's choice, and since this release a spare forces such a term by itself. Fix: never force a term without an operator (`--no-takeover`), or a mode that refuses bare numbers past a forced fork until it is settled. The brief's "gap-free prefix" has no exception for branches.

**What is fixed.** No fault forces a term any more, so this needs a promotion, a theft or an image.

**Proof.** The west keeps the post and its panel. In one run the east is switched off, and a reader that has read up to 15 in the west asks there for `after=15`. In the other the east is promoted, and the reader read its 15 there.
The west holds and hears the same in both. The first reader must be served, or `eventual` fails whenever a spare is off. The second needs a notice.

**A second reader upholds this.** That was a tester (a model) who had written neither the proof nor the code.

**Open again.** The proof covers only the side that kept the post. The promoted side knows that its term is forced, and [now gives the notice](bare-number-crosses-to-the-promoted-side-unwarned.md), but not at a node that has already given that number to any reader. The script shows that. Taking only whole cursors would end it on both sides.
