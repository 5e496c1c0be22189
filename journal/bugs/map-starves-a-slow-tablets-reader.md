# Behind a link slower than `--min-rate`, a live reader leaves a reader of history next to nothing
- State: fixed
- Kind: promise
- Case: `record2/map-starves-a-slow-tablets-reader`
- Found by: an independent tester (a model)
- Test: `TestAReaderOfHistoryHasItsShareOfALinkThatIsSlowerThanTheStream` in `internal/protocol/ledger/backlog`

**How it shows.** It takes one ordinary fault (a tablet returns by a link slower than `--min-rate`, the runbook's remedy). The tester saw this: `subscribe` gets 1.3 updates a second on a link of 200, while the live reader for which it gives way is itself 6,530 behind, and losing (2 of 2). 89f110f passes, by freezing the live reader instead.

**Cause.** History relies on room that the post leaves, and the post leaves none for a tablet that it has let fall behind.

**Fix.** Where the live run is over 5 s behind and the stream is faster than the links, the tablet itself gives a reader that has waited for 48 s 7% of its intake, a block at a time. Starting sooner, before the post had slowed, made kept trial 930043 miss `rate`. In the case it got 12.8 a second.

**Cost.** A live reader that is falling behind anyway gets 7% less.
