# An order that came back first lost to an older value
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestARecoveredOrderOutlastsAnOlderValueWithAHigherStamp` in `internal/protocol/ledger`

**How it showed.** A losing side had three values for a road: "open" with too high a stamp, "unknown" with none, and an urgent "closed". After the sides met, every state said "unknown", for good.

**Cause.** [The walk of a long branch](../urgent-first-after-a-split.md) published "closed" first. Two stamped values are compared by their stamps, so "open" then replaced it, and "unknown" replaced that. The order of arrival is harmless only if all values have stamps.

**Fix.** The walk leaves a plain publisher's stamped values to their turn. It still hurries crews' reports, commands and `cot/` subjects. Changing only the post's verdict failed, since each node's table compares the stamps again.

**What it cost.** Such an order waits behind the branch, as in the last release. A program that publishes under `cot/` with no stamp, beside the bridge, could still meet the fault.
