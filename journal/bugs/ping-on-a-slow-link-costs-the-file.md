# A ping on a slow link still cost the rest of a file
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPingIsNotAnsweredPartWayThroughAnEvent` in `internal/api/bridge/cotin`

**How it showed.** Over a link of 40 KB/s, 936 of 2,000 markers were published, and `cat` exited 0.

**Cause.** [The first fix](ping-costs-the-rest-of-a-file.md) answered after five seconds if nothing was unread, which on a slow link is nearly always.

**Fix.** A ping is answered only between events: after a pause, or once four reads in a row have each ended with one. A sender that is held up by its link is part way through an event.

**Wrong turns.** Taking any `/>` for the end of an event lost a file at 4 KB/s, where every gap is a pause. So did a segment that ended with one by chance, so after a read that ended inside an event the pause must be 3 s.

**Cost.** A sender that never reads, and writes an event at a time or is held up just between two, can still reset its own connection as it closes. The bridge says so. Never answering would make ATAK hang up.
