# In one drawn trial, tablets are listed as having received an order with no record that they had it
- State: open
- Kind: wrong
- Case: campaign seed 540175
- Found by: the campaign
- Test: `test/open/links/receipt-of-a-frozen-tablet-is-unproved.py`

**How it shows.** It breaks `receipts`. After a theft, four promotions and a heal, two tablets whose readers are frozen are listed as having received order 561.

**What is known.** A tablet answers "received" once it holds the order's packets. The simulator credits a frozen tablet only with what it could deliver in order. So the tablets may hold the order beyond a gap, and the fault be the simulator's. That is from reading, and has not been confirmed.
