# After an unjudged update, a third side's older value replaces the newest
- State: fixed
- Kind: wrong
- Case: `names4/unjudged-update-lets-a-third-side-undo-the-newest`
- Found by: an independent tester (a model)
- Test: `TestAnUnjudgedUpdateDoesNotLetAThirdSideReplaceWhatIsNewer`

**How it showed.** A hole at the post hid "closed", so a branch's older "open" was recovered as unjudged. The hole was mended, and the state was right.
Then a second branch's "one lane", also older, came with no mark and took the state. It undid a removal in the same way. [An earlier fix](one-bad-packet-keeps-a-branchs-orders-out.md) caused this, and 89f110f passed.

**Cause.** The post took an unjudged update for the holder of its subject, though the state had dropped it, and compared the next one with that alone.

**Fix.** An unjudged update's number no longer orders it. The post judges it by the usual rule as it reads what the hole hid.
It also takes the table's value against an unjudged holder, since the table may have a mended packet 5 s before the post reads it again. That part comes from reading: no timing that was tried failed without it.

**Cost.** None in format or in waiting.
