# After a hand-back, `cot-in` publishes one routine event in 40 s
- State: fixed
- Kind: promise
- Case: none
- Found by: a tester, on real nodes
- Test: `TestOffersThatAnotherBridgeHasPublishedHoldUpNoOthers` in `internal/api/bridge/cotin`

**How it shows.** Both posts' bridges hear one group. The post loses its role with events on offer, and the spare's bridge publishes only some of them. Once the post has the role again, its bridge says
`an earlier update of this publisher has not been taken`. In one run, 78 markers still waited some 40 s later. Alerts and chat went on.

**Cause.** The bridge drops the offers that the other has published, which leaves gaps in its series. At each gap the post waited 30 s for the update that it was owed, and then 10 s more.

**Fix.** The bridge tells the post that it skips, and the post waits for nothing before a stream's first update.
New names for the remaining offers would need no word to the post. But one that an earlier post had taken would then come twice.
