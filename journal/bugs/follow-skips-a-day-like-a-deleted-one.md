# `--follow` skipped a day that was like a deleted one
- State: fixed
- Kind: loss
- Case: `clients2/follow-skips-a-day-like-a-deleted-one`
- Found by: an independent tester (a model)
- Test: `TestADayLikeADeletedOneIsPublished` in `internal/host/logtail`

**How it showed.** A dry day that passed during a stop was left out, with no remark.

**Cause.** A deleted file claimed any new one that began with its text, wherever that stood in the series.

**Fix.** An old file whose text may recur claims only an old file in its own turn. It passes no later file, found or missing.

**Cost.** An old file that comes back out of turn is judged by the post's list, which may stop the command with a doubt.

**A wrong first try.** Order alone denied a file its own compressed copy while rising counts were still listed backwards, and the tester's story 29 repeated lines. A file that is compressed under its own name now needs no order: `TestAFileIsFoundCompressedBeforeTheCountsDirectionIsKnown`.
