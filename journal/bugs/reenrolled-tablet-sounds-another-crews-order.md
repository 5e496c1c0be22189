# A tablet that was enrolled anew rang for its last crew's order
- State: fixed
- Kind: wrong
- Case: `releases/reenrolled-tablet-sounds-another-crews-order`
- Found by: a tester (a model)
- Test: `TestANewMemberHearsJustTheOrdersThatAreForIt`

**How it showed.** Boat 40's map sounded an order to tablet-4, which its node marked as for others.

**Cause.** The map had saved only whether an order was for others. For a new member it took them all for its own.

**Fix.** It saves the addressees, and tests the new member's number. An order that was saved without them says that it may not be for this crew, until it has been read again.

**What it cost.** Nothing.
