# `subscribe` skipped updates that it had only been about to print
- State: fixed
- Kind: loss
- Case: api/subscribe-skips-what-it-never-printed
- Found by: a tester (a model)
- Test: `TestWhatWasOnlyAboutToBePrintedIsNotSkippedOnTheOtherSideOfASplit`

It was stopped at a full pipe on the winning side of a split, and run again on the losing side. The winner's order was never printed.

The cursor file announces each write. On meeting another history, `adoptPrinted` made the announced cursor the reader's place, on the guess that the announced updates were the branch.

The announced cursor is now only put to the node as a question. See [who moves a reader's cursor](../who-moves-a-cursor.md).

Cost: in that doubt the command waits until the node can answer, and says so. It may go on up to 10 s after the sides meet.
