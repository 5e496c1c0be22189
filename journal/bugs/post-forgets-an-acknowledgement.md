# A post forgets an acknowledgement that its tablet can no longer repeat
- State: fixed
- Kind: wrong
- Case: `history/dead-disk-takes-back-an-acknowledgement`, N5, part of N54, and campaign seeds 95010250, 95011699, 96011192 and 4611686018436220205
- Found by: the campaign, and a tester (a model) on real processes
- Test: `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart` in `internal/node`, and those seeds in `TestTrialsThatOnceBrokeAPromise`

A crew acknowledges an order and the post lists that. Then the tablet's disk dies for good, and it restarts, and the post restarts or is replaced. The post asks again, and lists the order as only received.

The post kept its lists only in memory. Excusing every node that restarts on a dead disk was tried, and a second reader refused it: the post had these acknowledgements, so a better system could keep them.

The post and its neighbours now save them, and hand them to every later post. That costs each of those a sync a second while acknowledgements come in, and delays a confirmation by up to a second. See [the design](../saving-acknowledgements.md).
