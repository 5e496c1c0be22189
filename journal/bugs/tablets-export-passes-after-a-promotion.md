# After a promotion, a plain tablet's export passes without accepted updates

- State: open
- Kind: loss
- Case: what is left of `remains/export-after-a-promotion-passes-without-accepted-updates`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/tablets-export-passes-after-a-promotion.py`

**How it shows.** The old post's side had accepted 60 updates and was off. The export of a tablet on the promoted side had 20 of 80, and both commands exited 0.

**Cause.** [Only the post knows whom its promotion went without](export-after-a-promotion-passes-without-accepted-updates.md). The last release's `read` overlooks that list on any stick.
