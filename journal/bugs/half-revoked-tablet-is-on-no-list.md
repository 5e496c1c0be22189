# A tablet was struck off and not revoked, and so was on no list
- State: fixed
- Kind: wrong
- Case: field/half-revoked-tablet-is-on-no-list
- Found by: a tester (a model)
- Test: `TestARevocationGoesThroughOneNodeThatItDoesNotRevokeOrIsNotBegun`

`site revoke` with no node in reach took the tablet off the roster and failed. The next `site add` gave the post that roster. The tablet went on getting orders, as `#3`, on none of their lists.

`site revoke` now changes nothing until a node has answered. If it is cut short after that, `site add` refuses to hand over the roster until it has been run again.

Cost: a member cannot be struck off with no node running. A roster that is copied by hand after such a cut is not checked.
