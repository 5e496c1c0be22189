# `publish --follow` skipped the files in a new month's folder, in silence
- State: fixed
- Kind: loss
- Case: `record5/follow-skips-a-new-months-folder`
- Found by: an independent tester (a model)
- Test: `TestAFolderForEachMonthIsFollowedOverItsEnd`, `TestAFileThatOnlyMayBeTheLogsIsNamed` in `internal/host/logtail`

**How it showed.** Old files went to `2026-01/gauges-2026-01-28.log`. After a stop over the month's end, 72 of 192 lines were never published. 89f110f has it too.

**Cause.** A learnt naming had one fixed folder. The last file that had been read was still in it, so nothing seemed to be missing.

**Fix.** Numbers vary in a folder's path from its year on. After a missed rotation, a newer file that is named like the last one, but for its words or its folder, is named in a warning. See [a file's place in a log](../a-files-place-in-a-log.md).

**Cost.** Folders such as `01` or `7` may be stations', so their files are named and not read. Each listing reads every dated folder. A station's folder with a number like a year, which the log's own path lacks, is taken for a date.
