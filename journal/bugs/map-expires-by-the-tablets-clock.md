# The map and ATAK judge expiry by the tablet's clock
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestExpiryGoesByThePostsClockWhateverTheTabletsSays` in `internal/api/livemap`, and `TestTheStatusTellsThePostsTimeWhenASubjectExpiresOnAnIdleSite`

**How it showed.** On a tablet whose clock was an hour fast, a map that had just started hid a standing order of ten minutes, under "Live". On a slow one it showed an order that had expired. That lasted until the next live update, so on an idle site for good. `cot-out` did the same.

**Cause.** They kept the post's clock as a difference from the tablet's, which began at zero. So setting the tablet's clock also moved the post's.

**Fix.** The tablet's time of day is no longer read. The clock is the newest time in the stream, plus the steady time since that was first seen, which can be late but never early. The status gives that time as `post_time`.
It covers the empty packet that an idle post makes at an expiry, which no reader of updates sees. The map saves its reading, so a restart out of reach brings nothing back.

Update times alone would not do: a map that starts on an idle site would show an expired order for its whole life again.
