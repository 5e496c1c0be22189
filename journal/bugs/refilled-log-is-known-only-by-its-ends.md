# A refilled log passes for the old one if only its middle differs
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestFollowingFindsOutARefilledLogThatDiffersOnlyInItsMiddle` in `internal/host/logtail`, which skips while this shows

**How it shows.** A log of 101 lines of "level 3" is published. While the follower is stopped, it is emptied and written again, with one "level 9" in the middle. That line is never published, and nothing says so.

**Cause.** A file is known by its length, and its first and last 256 bytes.

**Why it is open.** A second reader found that [the argument about equal lines](equal-lines-pass-for-published-ones.md) does not cover it, since the two files differ. The position could keep a running checksum of all that has been read,
and check it whenever a file is opened afresh. That reads the live log once more at each start and each copy, and changes the position's format. It was not built.
