# A revoked tablet in reach made a node refuse honest ones for minutes
- State: fixed
- Kind: hang
- Case: `mesh/revoked-tablet-keeps-others-out`
- Found by: an independent tester (a model)
- Test: `TestAPeerThatNeverJoinsKeepsNobodyElseOut` in `internal/protocol/peers`

Each link given up for a peer that never joined doubled the node's rest from all swaps, up to 192 s.

The long rest is now from the member that the beacon names, and the node's own is at most 12 s. That covers any peer that is turned away, such as one with another policy.
Ignoring revoked numbers would not have, and a number is no key. The rest is not kept by address, which anybody can change.

Cost: somebody who shows many members' beacons can take a spare link every 15 s, where it was every 195 s.
