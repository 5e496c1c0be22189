# A revoked tablet's row left the page when the post restarted
- State: fixed
- Kind: promise
- Case: P10
- Found by: an independent tester (a model)
- Test: `TestARevokedTabletKeepsItsRowAtThePost` in `cmd/tidecast`

Rows came from the roster, and `site revoke` had rewritten the post's file without that member.

The post now adds a row for each revocation that has a name. Those of earlier releases have none, so their rows still go. Cost: revoked rows stay for good, at the end of the table.
