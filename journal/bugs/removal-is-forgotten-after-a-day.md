# An older value returned if it came over a day after its removal

- State: fixed
- Kind: wrong
- Case: what is left of `remains/old-value-returns-a-day-after-its-removal`
- Found by: a tester (a model)
- Test: `TestARemovalKeepsOutOlderValuesForAnyNumberOfDays` in `internal/protocol/ledger`

**How it showed.** A hazard was removed under a stamp. Its older value came 25 hours later, and was in the state again. After 23 hours it was not.

**Cause.** The table kept a removal for a day, and the manual plans for incidents of three.

**Fix.** A removal now stays until later ones have filled the room that removals have. Pages hold no deadline, so their form is the same. An earlier release's pages still lack what is over a day old, so [such an old value stays marked](old-value-returns-a-day-after-its-removal.md) where the table has nothing on its subject.

**What it cost.** The table and its pages keep every stamped removal of an incident, up to the same 64 MB. One with a stamp far in the future holds its subject as a value with that stamp would, until an update with no stamp replaces it.
