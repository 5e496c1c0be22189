# An emptied tablet on a slow link still has a backlog after a minute
- State: fixed
- Kind: promise
- Case: campaign seed 45001891, without its staging; N24
- Found by: the campaign
- Test: `TestABacklogIsNotMadeLongWhileItsReadersPlaceIsUnknown` in `internal/protocol/admit`, and the kept trial 45001891

**How it showed.** After a power cut one tablet has an empty disk and a link of 40, beside two of 400, and the load is flat out. That tablet lacked 186 s of the cut.

**Cause.** Its reader is ahead of its disk, so its real backlog is short. Until it had found the reader's place, the tablet counted the whole log, called that long, and let the post run at ten times its link. It never judged again.

**Fix.** A backlog is not known until the reader's place is. Meanwhile, for up to 16 s after a change, the tablet lets the post add no more than it can take in, and it then judges afresh.
A reader inside a gap counts from its likely place, and one that has left the gap stops counting at once. The trial passes on 20 seeds of 20, where it passed on 2.

**Cost.** For the few seconds that the search takes, the site goes at that tablet's rate, even if its backlog turns out to be long.
