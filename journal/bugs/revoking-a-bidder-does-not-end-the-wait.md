# A post doubts its whole log after the spare that outbid it is revoked
- State: fixed
- Kind: hang
- Case: `order4/revoking-a-bidder-does-not-end-the-wait`
- Found by: an independent tester (a model)
- Test: `TestRevokingABidderThatCutThePostsBallotShortEndsTheWait` in `internal/protocol/ledger`

**How it shows.** After a blackout a spare bids, waits and is lost. The post starts, and the spare is revoked. The post says that its log "is older than the mesh's", and needs every tablet.

**Cause.** The spare's ballot deposed the post while its own was being saved, so that never went out. The post then took any other ballot in its name, even an older one, for that of a life which it had forgotten. Briefings made it likely, since a bid can now wait.

**Fix.** Only a newer ballot in its own name is grounds for doubt.

**Cost.** None.
