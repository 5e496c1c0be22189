# A spare with a dead card stopped a post that had lost its panel
- State: fixed
- Kind: hang
- Case: order2/spare-with-a-dead-card-stops-the-post
- Found by: a tester (a model)
- Test: `TestAPostThatNoSpareCanReplaceGoesOnWithAnyTwoTablets`

The post refused updates for want of a word from a spare that was running and in reach. [Heirs](../heirs-of-a-panel.md) caused it: the post leaves its panel only once each heir has saved that, and this one could save nothing, yet went on standing by.

A spare that cannot write no longer stands by, so the panel drops it as it does one that is off.

Cost: it can take over again only once its disk works and the panel has named it. If the panel is lost within 15 s of the card, the post still waits.
