# A crew that had acknowledged an order was never shown its second copy
- State: fixed
- Kind: wrong
- Case: `names6/atak-never-shows-an-order-that-comes-again`
- Found by: an independent tester (a model)
- Test: `TestASecondCopyIsServedThoughTheFirstWasAcknowledged` in `internal/api/bridge/cotout`, and `TestASecondCopySoundsThoughTheFirstWasAcknowledged` in `internal/api/livemap`

**How it showed.** A crew read "closed", and then a stale retry, "open". When "closed" came [again](value-comes-again-after-a-split.md), neither ATAK nor the map raised it, so the crew's last order was "open".

**Cause.** The screens silence an order that the node lists as acknowledged. That goes by the order's first place, which the copy shares.

**Fix.** That list silences no second copy. Each screen goes by its own crew's tap.

**Cost.** A crew with both screens dismisses the copy on each. The post's list for the copy is that of the first, which [the open entry](value-comes-again-after-a-split.md) records.
