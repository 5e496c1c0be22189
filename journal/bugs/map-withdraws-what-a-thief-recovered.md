# The map withdraws a true order that a thief had recovered
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestWhatAThiefRecoveredIsNotWithdrawnWhileItsBranchIsOwed` in `internal/api/livemap`

A stolen post recovered an honest branch, and was revoked. The map said WITHDRAWN of that branch's orders until a tablet that held them was back.

It now does [as `cot-out` does](honest-event-that-a-thief-recovered-is-taken-back.md), at the same cost. Such an order stays NOT CONFIRMED while the node says that its first term is owed, and for 15 s more.
