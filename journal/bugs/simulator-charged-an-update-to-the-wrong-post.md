# The simulator held a replaced post to an update that its successor had accepted
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign
- Test: `TestAnUpdateCountsAgainstThePostThatAcceptedItNotTheOneThatNumberedIt` in `internal/lab/sim`

A node that says that it was current must have all that the post of its term had accepted by then. In seed 551453 a post numbered update 333 and was cut off.
Its successor accepted that update 1.6 s later, under the old term's cursor. The check went by the cursor, and failed the old post for lacking it.

It now goes by the term that the answering post was in. So the successor's nodes are held to that update, which they were not. The old term's nodes also stay held to all that their post accepted, where the check used to lapse once the publisher had moved on.

The nodes are unchanged. A post that is cut off [counts as current for 5 s](../../docs/operating/watching.md#is-this-node-current) after it last heard two witnesses, even if it is replaced sooner.
Dating that by the witnesses' last echo would shorten it. That is not built: it would add the age of the echo to every node's `stale_s`, and the pulse would have to carry it.
