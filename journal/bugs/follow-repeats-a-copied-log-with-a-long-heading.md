# `--follow` repeated a copied log with a long heading
- State: fixed
- Kind: wrong
- Case: `clients2/follow-repeats-a-copied-log-with-a-long-heading`
- Found by: an independent tester (a model)
- Test: `TestACopiedLogWithALongHeadingRepeatsNoReading` in `internal/host/logtail`

**How it showed.** Under `copytruncate`, with a heading of 12 lines and a quiet day, a kill and two rotations repeated 6 readings.

**Cause.** The heading counted as a text that no logger writes twice, so the quiet day's file was taken for a backup and its rotation went unseen.

**Fix.** An old file of the series is not told by a text with which several of the log's files begin, unless that has two times.

**Cost.** A long heading with two dates is not covered.
