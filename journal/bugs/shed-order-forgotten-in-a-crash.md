# A tablet that had received an order stayed on the list of the missing
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign
- Test: `TestATabletAnswersForOrdersThatItShedAndForgotInAPowerCut` in `internal/lab/sim`

In seed 205 a tablet with a small quota read 12 orders, shed their packets and crashed, all within the 10 s between two saves of its book. It then found them neither in the book nor in the log, and never answered.

Such a tablet now fetches the packets of each called order in the part that it has shed, four orders at a time, and answers once it has the whole order.
One that joined too late to get the order does the same, just as a tablet with room gets it with the history. "Received" never meant that a program had read it.

Not built: saving the book at each order. That costs a sync for each, and still leaves the time that the sync takes.
