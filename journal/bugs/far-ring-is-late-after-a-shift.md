# A far ring is 22 s late under a load that comes in shifts
- State: open
- Kind: promise
- Case: `ring-far-913100-shifts`
- Found by: review
- Test: `test/open/links/leap-from-idle-misses-its-rate.py`, with `days/ring-far-913100-shifts.yaml`

**How it shows.** One of 80 newly drawn days breaks `rate` and `delay`, and is 21.8 s staler than an ideal queue. The third release keeps both promises on that seed, and is 6.1 s staler.

**Why it is open.** It is not traced. One seed cannot tell a change for the worse from chance, since any change to the protocol draws the losses anew.
