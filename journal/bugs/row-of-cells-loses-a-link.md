# A row of cells sometimes gets the rate of one link
- State: open
- Kind: promise
- Case: none
- Found by: measurement
- Test: `test/open/links/row-of-cells-loses-a-link.py`

Three real cells, with two links between each two, got 402 updates a second in one run of three, 5.2 s late. The others got 738 and 754, which is 1.6 times NORM's rate, where the aim is twice.

**Likely cause.** That real run was not traced. In 2 of 20 simulated runs, one of the links between cells was not held after 14 s of load. In one that was traced before [the last fixes](../cells-among-other-links.md), it was given up while the site was idle, and never made again.

**Today** it does not show: all four links were held in seeds 1 to 28. In four runs where a second link between two cells came in reach under load, it was made within 2 s. No fix is known to have done that, so it stays open.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
