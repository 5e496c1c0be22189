# Photos that were sent side by side could not be read once they were shed
- State: fixed
- Kind: promise
- Case: `storage/sixteen-photos-unreadable-once-shed`
- Found by: an independent tester (a model)
- Test: `TestLargeUpdatesEndInTimeAndStillLetOrdersThrough` in `internal/protocol/ledger/offers`

Beside three other readers, a reader on a small tablet got 1 or 2 of 16 photos in 60 s. Each photo was spread over up to 15,909 packets. That nearly filled the cache, so other readers' blocks pushed out a photo's start before its end had come.

The post now [bounds how far an update is spread](nine-photos-hold-up-an-order.md), to a third of the cache. The case gets all 16 with no change to the cache.

The cache still drops whichever block is furthest from a reader. Photos that an earlier release spread more widely, or several readers in different photos at once, may still be fetched more than once. Neither was tried.
