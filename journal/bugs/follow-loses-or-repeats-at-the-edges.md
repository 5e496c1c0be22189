# `publish --follow` loses lines that are written during a `copytruncate`
- State: no fix possible
- Kind: loss
- Case: N76
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestALineBetweenCopyingAndEmptyingLeavesNoTrace` in `internal/host/logtail`, `TestALineThatIsTooLongIsNamedByItsPlace` in `internal/api/follow`

**How it shows.** logrotate's `copytruncate` copies the log and then empties it. A line that is written between the two is never published, unless the command happens to look just then.

**Proof.** The command is stopped, or is between two reads of the log. In one run the log is copied, the logger adds the line `x`, and the log is emptied. In another the logger adds `y` instead, and in a third nothing.
Emptying the log discards its bytes, and sets its size and times anew. So afterwards the copy, the log, the position and the post are the same in all three runs, and stay so. The command must publish `x` in the first, `y` in the second
and nothing in the third, and no later input depends on which it was. Waiting or refusing publishes nothing, and does not hold the logger up. Nor can the command prevent the emptying: it is another program's, may come while the command is not running,
and takes no notice of advisory locks. So no follower can deliver that line. A second reader upholds this.

**What the proof leaves.** The command can say that it does not know, and now does: it warns at the first such rotation of each run, and says to rename the log instead. It goes on, since a stop would only hold back the lines that survive.

**The other parts of this row.** A line of over 1 MiB is past the stated limit of an update. It is refused at once, with its file, its byte and the limit, and the lines after it go on. A line of exactly 1 MiB is published.
Stopping there was a bug of its own (`reports/one-long-line-stops-follow-for-good`). Repeats after an edit [are fixed](follow-repeats-an-edited-log.md).
