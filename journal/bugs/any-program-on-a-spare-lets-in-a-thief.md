# Any program on a spare could republish a thief's updates
- State: fixed
- Kind: security
- Case: `leads/any-program-on-a-spare-lets-in-a-thief`
- Found by: an independent tester (a model)
- Test: `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

`/v1/republish` asked for no proof, on the ground that publishing needs none. But it works on spares, where nobody can publish.

It now needs what `/v1/promote` does, on every node. Cost: a script that called it with no token must run `tidecast republish` as a user who can read the node's folder.
