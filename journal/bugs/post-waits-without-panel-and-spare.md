# A running post that loses its panel and a spare together stops accepting
- State: no fix possible
- Kind: promise
- Case: N68
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAPostThatLosesItsPanelAndASpareWaitsForEither`, which pins it

A running post that loses three of its panel and a spare now accepts nothing for 15 s, which cc24e33 did not do.

At 89f110f the evidence was in promises.md; journal/what-a-takeover-may-show.md.

**Proof.** In one run the spare and all but one of the panel are dead. In the other they are cut off together. They then hear just what they would if the post had died, so the spare must take over.
The post hears the same in both runs, and a number that it gave out in the first would be used twice in the second. So it waits, says for whom, and names `promote`.

**A second reader upholds this.** That was a tester (a model) who had written neither the proof nor the code.
