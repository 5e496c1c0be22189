# An order with no subject took 76 s to ring on a new tablet

- State: open
- Kind: promise
- Case: S21
- Found by: a tester (a model)
- Test: `test/open/remains/order-with-no-subject-rings-late-on-a-new-tablet.py`, which has not shown it

**How it showed.** The order was followed by 13,000 updates, and a new tablet came on a link of 40 packets a second. Its map rang after 76 s, and not within 75 s under a live feed.

**Cause.** Not traced. Such an order is not in the state, so the map finds it by [reading urgent updates backward](../order-of-reading.md).

**Why it is open.** Nothing has been changed for it. Sixteen later stagings did not show it, three of them on the seventh release too. So they may lack some part of the trigger.
