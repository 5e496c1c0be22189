# A new order still waits for all that a slow tablet has missed

- State: open
- Kind: promise
- Case: what is left of `sizes/missed-orders-hold-up-a-new-one` and `sizes/burst-of-positions-keeps-orders-from-a-slow-boat`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/new-order-waits-for-the-missed-ones.py`

**How it shows.** After 3,000 missed orders, a new one took 38 s over a link of 100. The wait grows with the absence, where the manual promises seconds.

**Cause.** Urgent updates come in order, [now at the link's whole rate](missed-orders-hold-up-a-new-one.md). A post whose table waits for a hole [logs each update with a subject as a possible end](burst-of-positions-keeps-orders-from-a-slow-boat.md), which an urgent reader must fetch too.
