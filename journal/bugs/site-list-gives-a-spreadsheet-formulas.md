# The list of members gave a spreadsheet formulas

- State: fixed
- Kind: wrong
- Case: `releases/site-list-gives-a-spreadsheet-formulas`
- Found by: a tester (a model)
- Test: `TestTheListOfMembersHasNoFormulas`

**How it showed.** A spreadsheet showed the tablet `=1+1` as 2.

**Cause.** `site list` did not guard its cells as the other tables do.

**Fix.** Names and teams go through the same guard.

**What it cost.** Such a name is printed with an apostrophe before it.
