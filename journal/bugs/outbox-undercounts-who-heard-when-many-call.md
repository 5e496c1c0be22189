# When many crews called, each was told that few had heard
- State: fixed
- Kind: wrong
- Case: `heard/outbox-undercounts-who-heard-when-many-call`
- Found by: a tester (a model)
- Test: `TestEachOfManyCallersSoonKnowsWhoHasHeard`

**How it showed.** All of 40 crews had every SOS, and 10 s later their outboxes said 8 to 25 of 39.

**Cause.** A link carried the set of hearers of one report in each 100 ms.

**Fix.** It carries a frame's worth in that time, first those that go towards their authors. All 40 now say 39. Among 256 callers a round still takes several seconds, by arithmetic.

**What it cost.** The same frames, with more bytes in them.
