# `promote` did nothing at a post that was cut off and replaced
- State: fixed
- Kind: wrong
- Case: `operator/promote-says-a-fenced-post-needs-no-promotion`
- Found by: an independent tester (a model)
- Test: `TestAPromotionAtAPostThatIsOutOfReachStands` in `internal/protocol/ledger`

The operator promoted the old post while it was out of reach. It came back, was fenced, and the command said that it needed no second promotion.

**Cause.** Both the command and the node dropped the word at a post that was in its term.

**Fix.** The node records it, and so [has the later promotion](boat-makes-the-earlier-promotion-stand.md) when it meets its rival. The command gives that advice only to a node that is not fenced.

**Cost.** `promote` at a refusing post now needs the token or the node's folder, as anywhere else.
