# A tracker's deleted alarm came back in ATAK
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryClientEndsWithWhatDevicesLastSaid` in `internal/api/bridge/cotout`, and `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`

**How it showed.** The post deleted an alarm by its uid. After the tracker's next position, each ATAK that connected got the alarm again.

**Cause.** The position took the deletion's place, and nothing else spoke against the alarm. The map had the same fault if it read the alarm last.

**Fix.** Both keep the post's last deletion of a uid beside its later events.

**Cost.** One more event in memory for a uid that was deleted and came back.
