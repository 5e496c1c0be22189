# `publish --follow` repeated alarms after a quiet day
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-an-alarm-after-a-quiet-day`
- Found by: an independent tester (a model)
- Test: `TestAQuietDayRepeatsNoAlarm` in `internal/host/logtail`

**How it showed.** With `compress` and `delaycompress`, the alarms came as 0, 1, 2, 3, 4, 2, 3, 5, 4.

**Cause.** The quiet day's empty `.gz` was adopted out of turn. A short file could then not claim its own compressed copy, which was published as new.

**Fix.** A file with no text is ignored. An old file that no rotation explains is [judged by the post's list](../proving-a-line-new.md).
