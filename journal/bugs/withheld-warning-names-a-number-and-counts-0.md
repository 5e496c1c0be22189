# The warning at the post counted "0 updates" of 10
- State: fixed
- Kind: promise
- Case: `operator/withheld-warning-names-a-number-and-counts-0`
- Found by: an independent tester (a model)
- Test: `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

It counted the node's own shelf, and the operator decides at the post, which has none of them. A tablet that was linked to the spare also called it "#3".

The count now comes from the holders' [sightings](republish-lets-in-a-later-thief.md), and names from links and revocations too. Cost: one small message for each withheld term on each new link.
