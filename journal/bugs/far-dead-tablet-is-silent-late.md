# A far tablet that dies as the stream slows is shown as Silent late
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAFarTabletThatDiesAsTheStreamPausesIsSilentAsSoonAsAnother` in `internal/host/overview`

**How it showed.** At 19 hops it takes 22 s from its last report, where the manual promised about 11.

**Cause.** It came with [waiting longer for far tablets when the stream slows](pause-in-the-stream-calls-far-tablets-silent.md). That fix is kept, since it was worse to call most of a working site Silent at each pause.

**Fix.** Its neighbours report the lost link early, and relays do not hold such a report. [The age of news](../the-age-of-news.md) has the design and its costs.
