# A revoked post's key can undo its last terms after an earlier release's revocation
- State: open
- Kind: security
- Case: N92
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnEarlierReleasesRevocationStillLetsATermBeUndoneWithNoLoss` in `internal/protocol/ledger`, which pins it

A revocation with no cutoff lets the key [disown its own terms](revoked-post-undoes-a-term-with-no-heir.md) after a second theft, until another post has built on them. Their updates are then withheld until `republish`.

**Mended.** A key that had signed over 64 rulings and declarations got no cutoff, and its rulings past the 64th fell in silence. A revocation now takes as many statements as it needs, and counts once all have come.
`TestARevokedPostThatHasMadeManyRulingsCannotUndoItsTerm` shows that.

**Left.** A revocation from before the fifth release has no cutoff, and nodes cannot each choose one, since they would disagree. That matters only on a site that has had no post since.
Promoting a spare ends it. So now does running `site revoke` again, as `TestARepeatedRevocationGivesAnEarlierReleasesItsCutoff` shows.
