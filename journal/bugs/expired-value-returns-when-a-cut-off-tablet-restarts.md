# An expired value returns when a tablet that is cut off restarts

- State: open
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `test/open/remains/expired-value-returns-when-a-cut-off-tablet-restarts.py`

**How it shows.** A tablet is cut off, and its `state` leaves out a reading that has expired. After a clean restart it gives the reading again, with exit 0, until it has counted that time anew or hears the post.

**Cause.** `Ledger.PostNow` counts on from the last packet or briefing by the process's own clock, which starts again with it. So expiry is late by all the time that the tablet was cut off before the restart, and by the time that it was off.

**What a fix needs.** The count must be saved before a reader is told of an expiry, and now and then besides. A vote also carries `PostNow`, so that changes elections. It has not been tried.
