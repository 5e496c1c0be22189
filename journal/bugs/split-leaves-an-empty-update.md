# A split can leave an empty update that nobody published beside a keyed report or a file
- State: fixed
- Kind: wrong
- Case: N69
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnAttemptThatBothSidesAcceptedTakesOneNumber`

**How it showed.** If both sides of a split had accepted a keyed report or a put, readers got an empty update after it.

**Cause.** Two attempts differ in their bytes, and a branch's holders let go only of what they have read in the stream. So the second was logged too, and every record took a number.

**Fix.** The second attempt is logged as *unnumbered*. The holders and the index see it, and no reader does.

**Cost.** One more note in packets of version 12. An [echo](../echoes.md) of an event keeps its number, since another publisher did publish it, and is owed a cursor.
