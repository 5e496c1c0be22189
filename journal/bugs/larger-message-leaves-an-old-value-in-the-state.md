# A message that grew past 32 KiB left its older value in the state
- State: fixed
- Kind: wrong
- Case: `remains/larger-message-leaves-an-old-value-in-the-state`
- Found by: a tester (a model)
- Test: `TestTheStateNeverKeepsAValueThatALongMessageHasFollowed`, `TestALongMessageLeavesNoEarlierValueInTheStateAndKeepsItsMarks`

**How it showed.** A topic's outline grew from 30 to 40 KB, and `tidecast state` went on giving the smaller one as exact.

**Cause.** The bridge published it with no subject, and left the subject alone.

**Fix.** The bridge first asks the post what the topic holds, and replaces any value with a line that says where the message is.

**What it cost.** One more update each time that a topic grows past the limit.
