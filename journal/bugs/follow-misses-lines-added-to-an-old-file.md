# `publish --follow` missed lines that were added to an old file after the new one had some
- State: fixed
- Kind: loss
- Case: none
- Found by: review
- Test: `TestFollowingGivesLinesThatAreAddedToAnOldFile` in `internal/host/logtail`

**How it showed.** Two programs write one log, and one of them reopens it late after a rotation. Its lines until then were never published, and nothing said so.

**Cause.** The follower closed a file when it moved on.

**Fix.** It [keeps them open](follow-through-a-link-repeats-for-ever.md), and takes their whole new lines between two lines of the present file, with a warning.

**Cost.** A second run reads those lines in their file's place, so it is refused as different input. It was before, too.
