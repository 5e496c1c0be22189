# `cot-out` could not take back a thief's events that it had served before its last start
- State: fixed
- Kind: security
- Case: `restart-leaves-a-thiefs-events-in-atak`
- Found by: review
- Test: `TestWhatAnEarlierRunServedOfARevokedPostsIsTakenBack`, `TestAnOutlineGivesItsEventsRetraction` in `internal/api/bridge/cotout`

**How it showed.** ATAK kept a false marker for good if the bridge restarted between the theft and the revocation, or had forgotten the marker for room.

**Cause.** The bridge kept no file, and a node gives nobody a void term's updates.

**Fix.** It notes each uid's last event in each term, in its `--state` folder. At each start and each branch it asks the node about each term, and takes back what it served of a void one.

**Cost.** `cot-out` now has a folder, and writes to it up to four times a second. It remembers 500,000 events. A kill loses the last quarter of a second, unless the node still has those at the next start.
