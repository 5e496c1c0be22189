# Three trials with reports, failing disks and a promotion break a promise
- State: open
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `test/open/terms/reports-beside-a-promotion.py`

With every node made to send reports, 3 of 200 seeds failed. Each has a split, a promotion, and disks that fill or fail, and each passes without its reports.

- In 9045 and 9075 a tablet's report comes after a later one of its lane, and the checker does not find it marked as recovered.
- In 9090 the checker finds that one number holds two updates, with no branch to allow it. A later change of timing has made that trial pass, which mends nothing.

None has been traced, so it is not known whether the nodes or the checker are at fault, or whether they have one cause.
