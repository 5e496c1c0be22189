# A spool that was still locked at the start was never looked at again
- State: fixed
- Kind: loss
- Case: `bridges/quick-restart-strands-events`
- Found by: an independent tester (a model)
- Test: `TestASpoolIsTakenUpOnceItsBridgeHasGoneAndGoesFirst` in `internal/api/bridge`

**How it showed.** After a restart within five seconds, 0 of 21 saved events were published.

**Cause.** Other spools were tried once.

**Fix.** Each survey takes up any spool that no bridge has, and its messages go before newer ones. See [One record for each message](../one-record-for-each-message.md).

**Cost.** None measured.
