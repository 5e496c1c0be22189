# `publish --follow` repeated lines that came before late ones
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-lines-beside-late-ones`
- Found by: an independent tester (a model)
- Test: `TestLateLinesAreFoundFromAnEarlierPosition` in `internal/host/logtail`

**How it showed.** Five lines went to the new log and ten to the old file. After a kill, the five came again.

**Cause.** One match explained 10 of the post's 15 lines and another all 15, which was short of the lead of 8 that it needed.

**Fix.** The post's lines are replayed against the position: each must be the next line of some file.
