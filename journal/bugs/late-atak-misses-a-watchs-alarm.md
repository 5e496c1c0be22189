# An ATAK that connected late was not sent a watch's alarm
- State: fixed
- Kind: wrong
- Case: `brokers/late-atak-misses-a-watchs-alarm`
- Found by: a tester (a model)
- Test: `TestEveryFormOfAlarmAndEndReachesATAKAsWhatItIs`

**How it showed.** An alarm of the type `b-a-o` stood on the map and in `sos`. Once it was stale, a newly connected ATAK got nothing.

**Cause.** The picture took any emergency for an alarm, while `cot-out` served for a day only the types that begin `b-a-o-`.

**Fix.** Both ask `Event.Kind`. An alarm on a position is served, mended for ATAK and taken back like any other.
