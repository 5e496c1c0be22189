# A returning tablet sent its backlog to ATAK as live
- State: fixed
- Kind: wrong
- Case: `bridges/backlog-sent-to-atak-as-live`
- Found by: an independent tester (a model)
- Test: `TestOnlyWhatComesStraightFromItsSenderIsLive` in `internal/api/bridge/cotout`

ATAK got 1,698 of 2,000 stale positions. The node had jumped to the newest update and was current, while an older reader was still going through the backlog. "Live" was one flag for all readers.

It is now a number: an update is live only if it follows what the node had at the second look in a row that found it current. That also covers a bridge that was frozen or asleep, whose last look lapses after 5 s.
For up to 2 s after a return, events are judged by their stale times.
