# A file whose last line was half written was refused for good
- State: fixed
- Kind: wrong
- Case: `leads/growing-file-is-refused-for-good`
- Found by: an independent tester (a model)
- Test: `TestARerunGoesOnPastALineThatWasCutShort` in `cmd/tidecast`, and `TestHalfALineIsNoLineIfItsWriterWasStoppedOrIsStillThere` in `cmd/tidecast`

**How it showed.** `publish --key` published the half line, and every later run was refused, so no later reading got out.

**Cause.** The end of the input was taken for the end of a line, and a key allows one content for each place.

**Fix.** There are two parts. A last line with no end is left out, with a notice, while a program has the file open for writing. The kernel tells that by refusing a read lease. Where it cannot be told, a rerun recovers: the post says when the update in the way is its publisher's last, the command reads it, and if the line begins with it the input goes on under a name made from the key and the counter. Every later run comes to the same name.

**What was dropped.**
- Holding back every last line that has no end. Files from many editors end so, and would have lost a line.
- Finding the old content by offering each prefix of the line. After a change of post, a prefix could have been published as new.
- Publishing the whole line on the side, and going on under the same name. The cut line is then no longer the last, so it could not be told from any earlier line that somebody has lengthened, which must be refused.

**Cost.** `Outcome.Last` and `Stream.Rename` are new. Where the half line was published, it stays in the stream before the whole one.
