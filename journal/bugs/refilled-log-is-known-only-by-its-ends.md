# A refilled log passes for the old one if only its middle differs
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestFollowingFindsOutARefilledLogThatDiffersOnlyInItsMiddle` in `internal/host/logtail`

**How it shows.** A log of 101 lines of "level 3" is published. While the follower is stopped, it is emptied and written again, with one "level 9" in the middle. That line is never published, and nothing says so.

**Cause.** A file was known by its length, and its first and last 256 bytes.

[The argument about equal lines](equal-lines-pass-for-published-ones.md) does not cover it, since the two files differ.

**Fix.** The position keeps a running CRC-32 of the file. It is checked whenever a file is opened or matched with a copy, and after a change to an open file, since a script can refill a log between two looks.
A refilled log is published whole, with the usual notice.

**An edit looks the same.** One that keeps the inode, the length and both ends is taken for a refill, which repeats lines where the other guess would lose them. After any other edit the follower still goes on behind its last 256 bytes, if
they are there just once. It now says that changes before them are not published. A log that has lost its start is taken to be trimmed, with no notice: a sum of the whole cannot vouch for a part.

**Cost.** Each start reads the uncompressed files once. A growing log is read again at 16 MiB a second at most, beyond 256 KiB for each look, and not at all once it is too long to refill between two looks.
So a long log can be found out a few seconds late, and lines beyond its old end then come twice. Checking at every change was rejected: a log of 50 MiB would take 1 GiB a second.
