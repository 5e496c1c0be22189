# A post that got its own key while it ran told nobody its count of members
- State: fixed
- Kind: loss
- Case: `upgraded-site-tells-no-count-of-members`
- Found by: an independent tester (a model)
- Test: `TestAPostTellsItsCountOfMembersOnceItHasAKeyOfItsOwn` in `internal/protocol/ledger`

**How it showed.** On a site that the first release made, `site add` was followed by `site upgrade`. The post was then lost. The promoted spare did not list the two late tablets, which alone had 50 accepted updates.

**Cause.** A post signs its count with its own key, and tried only at a start or with a new roster.

**Fix.** It also tells once it is appointed.

A site that stays on the shared key [spreads its whole roster](unheard-tablet-of-a-roster-with-no-census.md).

**Cost.** None.
