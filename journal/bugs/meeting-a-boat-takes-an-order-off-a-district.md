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

By reading, it would not pass the case, which also wants the order in the newcomer's stream. The newcomer has delivered another update under that number, and none of the three has a post's key, so it is [a side that must wait](../a-post-for-every-branch.md#what-is-left).
The holders would also go without the promoted side's orders, which they now get. To give all three both needs a way to show accepted updates with no number.
