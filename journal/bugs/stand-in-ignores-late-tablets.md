# A stand-in ignores the roster that was copied to it
- State: fixed
- Kind: hang
- Case: takeover/stand-in-ignores-late-tablets, upgrade/spare-ignores-the-copied-roster, returning-post-deposes-its-stand-in-and-refuses
- Found by: three testers (models)
- Test: `TestARunningSpareTakesARosterThatIsCopiedIntoItsFolder` in `internal/node`, and `TestAPostWithAnOldRosterLeavesTheRoleWithItsStandIn` in `internal/protocol/ledger`

**How it showed.** Late tablets were enrolled as the runbook says. The spare took over, or the post took its role back, and then refused everything for good, since it could not check their receipts.

**Cause.** `roster.key` was read only at a start and by `promote`.

**Fix.** A post or spare looks at the file each second, and takes a roster that adds members. A spare warns of an old roster before it is needed, and a post that has one leaves the role with its stand-in.

**Cost.** One `stat` a second on posts and spares. A spare that is never given the file still cannot count late tablets, and says so.
