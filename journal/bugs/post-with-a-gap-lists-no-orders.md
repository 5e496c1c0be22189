# A post that was fetching its history gave a short list of orders as whole

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestThePostKnowsWhileAHoleMayHideOrdersAndFindsThemOnceItIsFilled`

**How it showed.** A post had lost its log, and [led while it fetched that](../leading-with-a-gap.md). For 32 s `/v1/orders` answered 200 with none of three orders, and then with one.

**Cause.** The list failed only while the post opened its term. A search that was stuck on a packet which the post lacked counted as done.

**Fix.** While unread packets may hold one of the latest orders, each order in the list is marked `partial`, and the node's page says so. If they are being fetched, the list fails with 503, until the post gives a new order. A gap may last for hours, and that order's receipts cannot wait for it.

**What it cost.** Until then an old order's receipts must be asked for by its number. A post whose hole nobody in reach can fill gives the orders that it has, and an empty list cannot carry the mark.
