# A dismissal just after the post's restart does not last
- State: open
- Kind: wrong
- Case: `last11/dismissal-after-a-restart-does-not-last`
- Found by: an independent tester (a model)
- Test: `test/open/last11/dismissal-after-a-restart-does-not-last.py`

**How it shows.** It takes one ordinary fault (a restart, with the holders back last). The tester saw this: the post had warned of 100 updates before its restart. `--dismiss` exits 0, and the warning returns for the same 100. 89f110f does not have it.

**Cause.** By reading, a dismissal covers the span that the post knows of at that moment (withheld/dismissals.go, `hasGrown`), and a restart forgets the count.

**Not fixed.** No fix was tried. Nothing is published, and a second `--dismiss` ends the warning. The audit's `dismiss` case waits for the post's count, and so steps past this.
