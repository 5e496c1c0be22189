# Flat out, the example levee of 800 misses `delay`
- State: open
- Kind: promise
- Case: `scenarios/levee-800.yaml`
- Found by: regenerating the performance page
- Test: `test/open/links/long-levee-is-late.py`

Its p99 is 5.36 s, at a share of 0.929. On cc24e33 it was 4.66 s, at 0.908.

It is not traced. One seed cannot tell a change for the worse from chance, but the smaller levees are later too: 1.45 s for 1.30 with 48 nodes, and 2.00 s for 1.74 with 100.
