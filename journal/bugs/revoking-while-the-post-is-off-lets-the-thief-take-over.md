# A spare that was revoked while the post was off could still take over
- State: fixed
- Kind: security
- Case: `leads/revoking-while-the-post-is-off-lets-the-thief-take-over`, K24
- Found by: an independent tester (a model)
- Test: `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

With no post heard, the command left the key every term. The thief's later promotion fenced the post, and a second run could not undo it.

A key that the node never knew to lead now keeps no term. Withholding can be undone, and delivering cannot.

Cost: if the site had rightly followed that spare and the node missed it, those updates are withheld until `republish`, and all later ones get new numbers.
`TestANodeThatHearsNoPostVoidsNoTerm` expected them to stand. Its replacement needs the notice, the warning, nothing published unasked, and the update back after `republish`.
