# A takeover in a split repeats readings at a broker that allows only subscriptions
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestATakeoverInASplitIsAsExactWithWitnessesAsWithNotes` in `internal/api/bridge/mqtt`, which skips while it shows

A [witness](read-only-broker-repeats-at-a-takeover.md) vouches for a mark in the stream. Across a split the successor cannot see that mark, so it publishes the readings that were on their way as new ones. None is lost.

**Why it is no limit.** The successor need not know whether the old post took a reading. With notes it offers each under the old bridge's publisher and counter, and the heal makes them one.
Subscriptions, which already spell out a seal, could spell out those notes too. That is not built.
