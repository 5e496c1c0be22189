# An older value returns if it comes over a day after its removal

- State: open
- Kind: wrong
- Case: what is left of `remains/old-value-returns-a-day-after-its-removal`
- Found by: a tester (a model)
- Test: `test/open/remains/removal-is-forgotten-after-a-day.py`

**How it shows.** A hazard was removed under a stamp. Its older value came 25 hours later, and was in the state again. After 23 hours it was not.

**Cause.** The table keeps a removal for a day, and the manual plans for incidents of three.

**Mended in part.** [The value is marked](old-value-returns-a-day-after-its-removal.md), unless the removal's stamp was over an hour ahead of the post's clock.

**What a cure needs.** Removals now have room of their own, so they could stay until that is full.
