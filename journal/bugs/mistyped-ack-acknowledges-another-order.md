# In ATAK, an `ACK` with a mistyped number acknowledged another order that waited, and the crew was not told
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader (a model) of ATAK's receipts, by reading
- Test: `TestNoSlipInATypedReceiptAcknowledgesAnotherOrder` and `TestAReceiptCoversOneOrderAndThoseAboveItAreEachAskedFor` in `internal/api/bridge/cotout`

**Cause.** The crew typed the order's number. Orders that wait together have numbers that differ by a digit, and nothing was sent back.

**The fix.** The crew types a code of six digits, which is a multiple of 97. No digit that is wrong, missing, added or swapped with the next makes another code. `cot-out` answers with the words of the order that it took.
A worse slip hits a given order less than once in 9,000 times, and that answer then shows it. If two orders that wait have one code, it takes neither and says to use the map.

**Weighed.** To take only the numbers that it has quoted would not do, since it quotes neighbours together, and forgets what it has quoted when ATAK connects again.
A check digit after the order's number would have let a branch give a quoted code to another order. So the code is made from the message's id.
