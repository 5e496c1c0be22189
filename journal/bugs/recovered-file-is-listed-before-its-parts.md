# If a link breaks during a rescue, a recovered file replaces a readable one before its parts have come
- State: open
- Kind: wrong
- Case: `names2/recovered-file-is-listed-before-its-parts`
- Found by: an independent tester (a model)
- Test: `test/open/names2/recovered-file-is-listed-before-its-parts.py`

**How it shows.** It takes several faults. The tester saw this: the link between the sides breaks during a branch's second reading. The new map of 9 MB is then listed in place of a readable one, with few of its parts, and `get` says "a part of the file is lost, so put it again" (2 of 2). New: 89f110f passes.

**Cause.** The branch's last block stays in memory from the first reading, so its manifest is published across the gap.

It has no fix yet.
