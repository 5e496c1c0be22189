# A far tablet that dies as the stream slows is shown as Silent late
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAFarTabletThatDiesAsTheStreamPausesIsSilentAsSoonAsAnother` in `internal/host/overview` (skips while it shows)

**How it shows.** At 19 hops it takes 22 s from its last report, where the manual promised about 11.

**Cause.** It came with [waiting longer for far tablets when the stream slows](pause-in-the-stream-calls-far-tablets-silent.md). That fix is kept, since it was worse to call most of a working site Silent at each pause.

**Why it is open.** With the reports as they are, the post cannot tell the two apart sooner. Relays could slow down by degrees, which changes what nodes send. That was not tried.
