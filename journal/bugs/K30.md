# A program that reads a long missing history can freeze the same tablet's map
- State: fixed
- Kind: hang
- Case: K30, X1, N47
- Found by: review
- Test: `TestAReaderOfALongHistoryNeverHoldsUpALiveOne` in `internal/lab/sim`, and `TestHistoryGetsWhatALiveReaderLeaves` in `internal/protocol/ledger/backlog`

**How it showed.** A tablet lacks a long history, its links bring under 1.85 times the stream, and one program reads each. After 48 s the history got the links, and the live reader stood still, orders and all.

**Cause.** It was a rule. The reader of history was due 85% of the stream's rate, the live reader each update within 5 s, and the post 85% of the cut. On a link of 300 that is 255 new packets and 217 old ones a second, so somebody must give way.
This entry once said that no fix was possible. But the sum does not say who gives way, and the brief promises a rate to each node, not to each of its readers.

**Fix.** A tablet never presses for a gap while the live stream has a reader. History gets what the stream leaves, and the governor keeps about 7% of the intake for that. The 48 s of grace, the balance and the taking of turns are deleted.
So is `holds_up_live`.

That showed a second fault. A reader that had asked for the latest, and whose place the live run had jumped over, counted as live while it waited for history. It kept the tablet from pressing for that very place, for 90 s in kept trial 5001800. It now counts as a reader of history.

The old rule also shut out other readers of history. Without it, one that had gone still had blocks fetched for 10 s, which stopped a starved reader for 2 s and made campaign seed 41 miss `rate`. A tablet that presses now fetches nothing for a reader that has stopped asking.

**The checks that pinned the old rule were replaced.**

- A reader from the latest on a tablet that was catching up was excused from `delay`. It no longer is, unless its own backlog is long.
- Such a tablet's rate now counts the different updates that both of its readers get.

**Readers that only pass by.** The simulator's roaming readers stay at a node for a second or so. Each visit took the links from history for 3 s and got nothing new for it, so a backlog did not shrink in kept trial 5001800. For a while the roamers were made to pass such nodes by, which hid that.
Now a tablet that has pressed for 5 s gives way only to a live reader that has kept asking for 4 s (`TestHistoryGivesWayToALiveReaderThatStaysAndNotToOneThatPasses`). A map that is opened there starts that much later.
A reader whose own place is over 10 s old must stay for 15 s. With 4 s for those too, seed 41 of the campaign failed. One that stays longer still stops the other's backlog from shrinking. A second reader of history waits 4 s for its first turn too.
Counting the seconds in which any reader came, and giving way at once after a jump, was tried first: the trial's worst share rose from 0 to 0.32.

**Cost.** Beside a live reader on a full link, a reader of history gets about 7% of the link, where it got all of it. The tablet has the whole stream no later.
