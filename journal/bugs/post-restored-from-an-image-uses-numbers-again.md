# A post that is restored from a disk image gives out used numbers
- State: open
- Kind: wrong
- Case: K16
- Found by: review
- Test: `TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain` in `internal/protocol/ledger` and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` there, which pins it

An image of the whole disk, started among tablets that know nothing newer, has the same bytes and hears the same messages as a post that stopped when the image was made. That one is promised to resume with two tablets, so both do.
[Other backups are noticed](restored-post-uses-numbers-again.md).

Nothing is lost: the two histories meet as a branch, and readers are told.

**Why no fix is possible.** The second test runs both, and finds the same keys and bytes on every disk in reach. An image has the files' times too, and clocks may be wrong. The post that merely stopped must resume within a minute, since it is connected to
two nodes. So the restored one does. Only hardware that counts and cannot be set back could tell them apart, and an image that is put on another device loses that too.

**A second reader upheld this.** The panel narrows it, since the post learns of newer updates from any member that has them. But a whole post that has no spare must resume without its panel too, and then the two runs are alike.
The same holds for a member of the panel that is put back from an image, while the post and the other holder are away: it answers just as one that had been switched off.

**Opened again.** A third reader (a model) did not uphold all of that. Holds in part: an image cannot be noticed, but reuse needs the rule that a whole post resumes within 30 s without its panel. Fix: resume only with all but one of the panel, a majority, or `promote`; then only a post and its panel restored together (or a panel changed since) remain.
