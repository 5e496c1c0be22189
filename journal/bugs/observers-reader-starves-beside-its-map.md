# Beside a map, an observer's reader of the stream stood still for minutes
- State: fixed
- Kind: promise
- Case: `shift/observers-reader-starves-beside-its-map`
- Found by: a tester (a model)
- Test: `TestAnObserversReaderOfTheStreamHasItsShareBesideAMap` and `TestAReaderOfHistoryHasItsShareOfALinkThatIsSlowerThanTheStream`

**How it showed.** On a link of 40, `subscribe` got 36 to 108 updates in 110 s, while the link brought over 2,000 packets. It is due 7% of the link.

**Cause.** Its share counted as paid by all that the fetcher brought. That was the map's pages of the state, which filled the link.

**Fix.** The share is paid only by the packets that the reader has gone past (`countShare` in `backlog/share.go`).

**What it cost.** Pages come 7% more slowly on such a link.
