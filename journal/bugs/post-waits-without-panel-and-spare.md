# A running post that loses its panel and a spare together stops accepting
- State: open
- Kind: promise
- Case: N68
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAPostThatLosesItsPanelAndASpareWaitsForEither`, which pins it

A running post that loses three of its panel and a spare now accepts nothing for 15 s, which cc24e33 did not do.

At 89f110f the evidence was in promises.md; journal/what-a-takeover-may-show.md.

It has no fix yet.
