# Removing an order's place ended the order, and no crew was told
- State: fixed
- Kind: wrong
- Case: `removing-an-orders-place-ends-it-untold`
- Found by: a tester (a model)
- Test: `TestRemovingAnOrdersPlaceCancelsItAloud`

**How it showed.** The order stopped sounding, and could no longer be cancelled.

**Cause.** The place owns the order's subject, which Remove took out of the state by a routine update.

**Fix.** That removal is urgent, as a cancellation is.

**What it cost.** Nothing.
