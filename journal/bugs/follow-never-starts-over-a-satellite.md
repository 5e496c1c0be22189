# A post that was over a second away was taken for dead
- State: fixed
- Kind: hang
- Case: api/follow-never-starts-over-a-satellite
- Found by: a tester (a model)
- Test: `TestASurveyWaitsForAPostThatIsFarAway`

A survey gave a node 2 s for a connection and an answer, which are two round trips. Over one of 1.2 s, `--follow` never started.

While no node has said that it is the post, the rest now get 10 s. See [which failures are final](../which-failures-are-final.md).

Cost: a command that finds no post waits up to 10 s, and not 2, for a frozen node.
