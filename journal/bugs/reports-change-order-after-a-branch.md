# A tablet's reports change order after a branch

- State: open
- Kind: wrong
- Case: none
- Found by: the campaign's seed 100005378, one of 4,500 new ones
- Test: `test/open/links/reports-change-order-after-a-branch.py`

The post is wiped and a spare is forced in. Node 5's reports 13 to 22 then come after its 23. Each comes once. It has not been traced.
A tester also saw routine reports from before a tablet was emptied come after its newer ones, twice, on real nodes under overload.
