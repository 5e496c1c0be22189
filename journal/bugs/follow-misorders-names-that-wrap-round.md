# `publish --follow` read files out of turn if their names started again
- State: fixed
- Kind: wrong
- Case: `record5/follow-misorders-names-that-wrap-round`
- Found by: an independent tester (a model)
- Test: `TestNamesThatStartAgainAreReadInTheOrderOfTheirTimes` in `internal/host/logtail`

**How it showed.** Old files were named like `gauges.log-28012026`. After a stop, the days came as 30 January, 1, 2 and 3 February, 31 January. 89f110f has it too.

**Cause.** Any digits after the log's name were ordered as a number.

**Fix.** Names prove an order only if they begin with the year, or count on without starting again. Otherwise the files' times give it. The lines' times did at first, [which was a bug](follow-misorders-files-by-misread-times.md). If those do not end with the log itself, it warns. See [a file's place in a log](../a-files-place-in-a-log.md).

**Cost.** A file whose name and time disagree makes it ask the post for the key's lines.
