# The status told the operator to call the wrong crew

- State: fixed
- Kind: wrong
- Case: `shift/unanswered-list-names-another-crew`
- Found by: a tester (a model)
- Test: `TestASpareNamesThoseItWaitsForAsTheyAreCalledNow`

**How it showed.** After a change of shift, "Unanswered", "Panel" and "Waiting for" gave enrolled names that were by then other crews' call signs. So did a spare's live page, which asks the operator to radio those crews.

**Cause.** Only a working post knew call signs, and only its table of tablets used them.

**Fix.** Posts and spares follow `roster/` in their own state, and write both names wherever they differ, in those lists, in reasons and in warnings.

**What it cost.** A spare keeps the table of subjects in memory, as a post does. A plain tablet still gives enrolled names, and so does a node in the moments before it has read its state.
