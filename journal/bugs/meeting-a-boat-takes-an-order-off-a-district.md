# A boat from the promoted side takes an order off a district whose post is away

- State: open
- Kind: wrong
- Case: `remains/meeting-a-boat-takes-an-order-off-a-district`
- Found by: a tester (a model)
- Test: `test/open/remains/meeting-a-boat-takes-an-order-off-a-district.py`

**How it shows.** Two tablets had delivered an order to evacuate, and their post went off. One tablet came by from the promoted side. The order left the streams and the states of the two, and was still gone after 75 s. The newcomer never got it.

**Cause.** A tablet enters a higher term as soon as it hears of one, though [nobody on its side can renumber its branch](branch-waits-for-three-disks.md).

**Mended in part.** The state now calls itself partial while such a branch waits, where it used to pass for exact. That is only a warning.

**What a cure needs.** The holders would go on serving their branch until a post is in reach. That has not been tried.
