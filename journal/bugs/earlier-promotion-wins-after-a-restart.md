# Of two promotions across a split, the earlier wins if its post has restarted
- State: open
- Kind: wrong
- Case: N66
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise`, which pins it

"The later promotion stands" was given up, so the side that was promoted first wins if it has restarted, and its older values take the later places; one open bug was closed that way, and six entries that still count as fixed have lost their fix.

At 89f110f the evidence was in 5b28868f, b38b74c1; bugs/restart-outranks-a-later-promotion, bugs/\*-makes-the-earlier-promotion-stand, bugs/import-erases-the-later-promotion, bugs/restart-forgets-the-later-promotion.

**Proof.** This covers only wrong clocks. Two sides that share no message each see the same whichever was promoted first, if their clocks are set to match. So no rule picks the later in both runs.

**What is left.** With right clocks a fix is possible. The winner would have to open a term above the other's, as an earlier release did, and [places would then go by another order](restart-outranks-a-later-promotion.md). It was not built.

**Does the argument hold?** A tester (a model) who had not written it says: only for wrong clocks. With right ones, the later promotion could outbid the earlier.
