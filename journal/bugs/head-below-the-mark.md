# A tablet said that it was current while the post could not read its disk
- State: fixed
- Kind: wrong
- Case: campaign seed 92001189
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A node that can deliver a pulse's head says that it is current. The post took its head from the packets that it held in order. With all its reads failing, that was 2,253 of the 2,409 that it had marked.

The post's head is now never below its mark.
