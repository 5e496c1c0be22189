# A retry of a report that an earlier release queued counts as new

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** [The first try is never logged beside its stamped retry](../a-value-from-its-tries.md#what-is-left), so nothing dates that.
