# `publish --follow` repeated a table when it came back from another machine
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-a-table-on-its-way-back`
- Found by: an independent tester (a model)
- Test: `TestALogIsAlignedWithWhatWasPublished` in `internal/host/logtail/align`

**How it showed.** With a heading in each file, 100 of 350 readings came twice.

**Cause.** The second run spent the headings of deleted files on new ones. The third stopped matching at the first heading that was missing.

**Fix.** Lines are no longer counted off against the list. They must be in it as runs, and only a run that does not recur places a file.
