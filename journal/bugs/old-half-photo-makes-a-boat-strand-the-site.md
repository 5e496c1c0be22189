# Half of an old photo makes a boat strand the site
- State: fixed
- Kind: wrong
- Case: takeover/old-half-photo-makes-a-boat-strand-the-site
- Found by: a tester (a model)
- Test: `TestThePiecesOfAnUnfinishedUpdateForceNoTerm` in `internal/protocol/ledger`

**How it showed.** A post was cut off during a photo. Much later it left with two tablets, forced a term, and on its return 877 accepted updates were renumbered.

**Cause.** Holders keep the pieces of an unfinished update for good. A node doubted every repayment whenever its mark was ahead of its packets, as it often is at a split. So those pieces counted as a branch that waited.

**Fix.** Packets count as a branch only if a forced term lies between theirs and the node's. A repayment is doubted only by a node that lacks the packets which the post's settlement names.

**Cost.** None.
