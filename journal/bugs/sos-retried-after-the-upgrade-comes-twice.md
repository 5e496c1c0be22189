# An SOS that was retried after a lost disk and an upgrade came twice

- State: fixed
- Kind: wrong
- Case: `sos-retried-after-the-upgrade-comes-twice`
- Found by: a tester (a model)
- Test: `TestARetryOfACallThatAnEarlierReleaseSentAsRoutineIsAnsweredWithThatNumber` in `internal/protocol/uplink/gate`

**How it showed.** The stream had the same call under the same drawn key twice, with two names. With the disk kept it came once.

**Cause.** It came with [making every call urgent](sos-over-http-goes-as-routine-and-is-dropped.md). A report's publisher is a hash of its key and its urgency, so only the outbox's memory knew such a retry.

**Fix.** If the post lacks an urgent try that may be a retry, it looks for the same ID among that tablet's routine reports, and answers with that number. It never waits for that search.

**What it cost.** One more look at the index for each such try. A post of an earlier release still publishes both.
