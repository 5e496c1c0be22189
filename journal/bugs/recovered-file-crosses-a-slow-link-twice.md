# A recovered file crosses a slow link twice, and takes twice as long
- State: open
- Kind: promise
- Case: `names2/recovered-file-crosses-a-slow-link-twice`
- Found by: an independent tester (a model)
- Test: `test/open/names2/recovered-file-crosses-a-slow-link-twice.py`

**How it shows.** It takes one ordinary fault. The tester saw this: over a link of 100, a map of 9 MB is back after 188 s (3 of 3), against 95 s at 89f110f. The doubling is new. The urgent order behind it still takes 95 s, as at 89f110f.

**Cause.** The first reading of a branch fetches the parts only to drop them.

It has no fix yet.
