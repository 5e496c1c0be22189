# A post forgets an acknowledgement that its tablet can no longer repeat
- State: open
- Kind: promise
- Case: campaign seeds 95010250 and 95011699
- Found by: the campaign
- Test: `test/open/links/post-forgets-an-acknowledgement.py`

In both, a crew acknowledges an order and the post lists that. Then the tablet's disk dies for good, and every node loses power. The post asks again, and lists the order as only received. It says less than the truth, never more.

Seed 96011192 has the same faults and the same verdict. It is in the test, and has not been traced.

The post keeps its lists only in memory. To pass, it would have to save them, by each order's likeness, and hand them to any spare that takes over. That is not built.

Excusing every node that restarts on a dead disk was tried, and a second reader refused it: the post had these acknowledgements, so a better system could keep them.
