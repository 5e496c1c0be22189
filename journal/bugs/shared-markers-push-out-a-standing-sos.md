# A crew's shared outlines pushed its standing SOS off every ATAK

- State: fixed
- Kind: loss
- Case: `brokers/shared-markers-push-out-a-standing-sos`
- Found by: a tester (a model)
- Test: `TestAMembersShareGivesUpItsCallForHelpLast`

**How it showed.** An SOS repeated once, and its crew then shared 600 KB of outlines. Every other ATAK was sent its cancellation, and its mark left the map.

**Cause.** The repeat was a routine value, and past a crew's share of the state the post removed the oldest of those first.

**Fix.** [Calls go last](share-of-the-state-drops-a-call.md), whatever their urgency.

**What it cost.** Nothing more.
