# `publish --follow gauge1.log` published the old files of `gauge2.log`
- State: fixed
- Kind: wrong
- Case: `record5/follow-publishes-a-numbered-neighbour`
- Found by: an independent tester (a model)
- Test: `TestANumberedNeighboursFilesAreNotTheLogs`, `TestALinkTakesNoNumberedNeighboursFiles`, `TestAShapeOfTheLastReleaseKeepsTheLogsNumber` in `internal/host/logtail`

**How it showed.** Two logs in one folder were rotated to `gauge1_001.log` and `gauge2_001.log`. Each command published 60 of the other's lines, or all 70 through a link. 89f110f has it too.

**Cause.** Every number in a learnt name could vary, even one that the log's own name has.

**Fix.** The numbers of the log's own name are fixed, and so are those before the date in a link's target. The first number of any other learnt name becomes fixed once a file that differs in it proves to have been written at the same time as the log. See [a file's place in a log](../a-files-place-in-a-log.md).

**Cost.** None in speed. If the lines have no times that begin with the year or count seconds, and the log's own name lacks the number, a neighbour's `g2_001.log` still passes for an old file beside `g1_001.log`.
