# Polled orders list everybody as missing
- State: fixed
- Kind: wrong
- Case: `crews/polled-orders-list-everybody-as-missing`, N55
- Found by: a tester (a model), on real processes
- Test: `TestEveryOrderThatIsPolledGetsItsTurn` in `internal/node`

Each question took one of the call's 8 extra places, and pushed out an order that no call had named yet.

Questions now wait their turn. An order that is in the call, or that everybody has answered for, takes no place. A list says `gathering` until the missing have had time to answer. The fix costs nothing.
