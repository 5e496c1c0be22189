# After 19 replugs of a network card no multicast event came
- State: fixed
- Kind: loss
- Case: `clients/replugged-cable-ends-multicast`
- Found by: an independent tester (a model)
- Test: `TestAGroupIsJoinedOnMoreCardsThanOneSocketMayHave` in `test/system/bridges`

**How it showed.** 4 of 23 alerts were lost, with no word.

**Cause.** Linux allows a socket 20 memberships, those of cards that had gone were kept, and the error was dropped.

**Fix.** Each membership has a socket of its own, which is closed when its card goes. A failure to join is reported.

**Cost.** One descriptor for each card and group.
