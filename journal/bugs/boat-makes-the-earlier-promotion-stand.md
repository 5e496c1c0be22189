# A tablet that crossed a split made the earlier promotion stand
- State: fixed
- Kind: promise
- Case: `branches/boat-makes-the-earlier-promotion-stand`
- Found by: an independent tester (a model)
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

One tablet went from the later promotion's side to the earlier's. When the sides met, the later was fenced.

**Cause.** A post announced its promotion's age only when it learnt a fact. This one had had the news from the tablet already, so at the meeting it said nothing.

**Fix.** The node that is outbid asks, every 1 to 4 s, until the winner answers. The announcement is gone. The question is a call under the asker's own ballot, so it needed no new message.

**Wrong turn.** The asker first forgot its promotion on any call that showed a later one. But a call waits up to 12 s for a new link, and its age goes stale meanwhile.
`TestTheLaterOfTwoPromotionsStands` failed with promotions 1 s apart. Only an answer that names the asker makes it forget.

**Cost.** One message on each link every 4 s, for as long as a promoted node is fenced by a post that is out of reach.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
