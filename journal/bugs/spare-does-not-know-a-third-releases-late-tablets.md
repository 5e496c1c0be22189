# If a post of the third release is lost, its spare does not know the tablets that were enrolled late

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** That release told nobody how many members it had. [The entry on its roster](unheard-tablet-of-a-roster-with-no-census.md) shows that no program can list them. It does not show that their updates must be passed over with no word.
