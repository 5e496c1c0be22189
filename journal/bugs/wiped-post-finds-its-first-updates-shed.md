# After the post's disk is emptied, small tablets have none of the first updates

- State: open
- Kind: loss
- Case: none
- Found by: the campaign's seed 100005072, one of 4,500 new ones
- Test: `test/open/links/wiped-post-finds-its-first-updates-shed.py`

Tablets have quotas of two segments, and the post is wiped. Updates 1 to 258 are then on no disk, and the simulator has no record that node 4 shed 1 to 129.
The cause is not known. Either the simulator missed a shed, which makes this [K8](K8.md), or a node deleted what it should have kept. No fix has been tried.
