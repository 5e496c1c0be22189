# If a post of the third release is lost, its spare does not know the tablets that were enrolled late

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestASpareAwaitsLateTabletsOfWhichItsLostPostToldNobody` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** In a simulated story the post tells no count, and is lost with two late tablets. The promoted spare waits for nobody, so its record would pass for whole.

**Cause.** That release told nobody how many members it had. [The entry on its roster](unheard-tablet-of-a-roster-with-no-census.md) shows that no program can list them. It does not show that their updates must be passed over with no word.
