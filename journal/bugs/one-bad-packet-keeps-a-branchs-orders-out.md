# One bad packet at the post holds back a branch's orders until every tablet has answered
- State: open
- Kind: hang
- Case: `names2/one-bad-packet-keeps-a-branchs-orders-out`
- Found by: an independent tester (a model)
- Test: `test/open/names2/one-bad-packet-keeps-a-branchs-orders-out.py`

**How it shows.** It takes several faults. The tester saw this: the winner has one bad packet of readings with no subjects, and its two tablets are off. The loser's urgent order is still unpublished after 70 s, though the post accepts. It shows `Stranded` and no warning (10 of 10, not counting two runs in which my staging seems to have let the other side win; one was traced, and the staging is changed). New: 89f110f passes (3 of 3). journal/superseded-updates.md admits the wait, but the README's known issues and promises.md's Branches do not.

**Cause.** The hole might hide a newer value, so each stranded update with a subject waits for it, with no limit and no warning.

It has no fix yet.
