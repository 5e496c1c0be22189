# One bad packet at the post holds back a branch's orders until every tablet has answered
- State: fixed
- Kind: hang
- Case: `names2/one-bad-packet-keeps-a-branchs-orders-out`
- Found by: an independent tester (a model)
- Test: `TestAHoleAtThePostNeitherHoldsABranchBackNorLetsItReplaceWhatIsNewer`

**How it showed.** The winner had one bad packet of readings, and its two tablets were off. The loser's urgent order was still unpublished after 70 s. 89f110f passed.

**Cause.** The hole might hide a newer value, so each stranded update with a subject waited for it.

**Fix.** If the post's table has a value for the subject, and has had the lost packets, the post judges by that. Otherwise only a removal or an expired value can be hidden, or the table is behind.
Once no node in reach can fill the hole, the update is then published as `unjudged`. Each node holds it back from its state until it has read the log since the fork, as for an earlier release's.

**Cost.** The state of a node that lacks the packet is not exact meanwhile. An update still waits if the table cannot answer and the post can read a rival between the fork and the hole, since only the post can order those two.
