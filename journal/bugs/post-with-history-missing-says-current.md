# A promoted post that lacked history said that it had everything
- State: fixed
- Kind: wrong
- Case: `record/post-with-history-missing-says-current`
- Found by: an independent tester (a model)
- Test: `TestAPostThatLacksHistoryIsStale` in `internal/host/overview`

**How it showed.** A promoted spare that lacked 8,768 packets said `stale_s` 0.

**Cause.** `Stale` gave 0 on any node that led.

**Fix.** The post is current only while it is confirmed, can deliver all of the earlier terms and has no gap. `live_stale_s` ignores the gap, as on a tablet.

**Cost.** None that was measured.
