# An SOS that is retried after a lost disk and an upgrade comes twice

- State: open
- Kind: wrong
- Case: `sos-retried-after-the-upgrade-comes-twice`
- Found by: a tester (a model)
- Test: `test/open/remains/sos-retried-after-the-upgrade-comes-twice.py`

**How it shows.** The stream has the same call under the same drawn key twice, with two names. With the disk kept it comes once.

**Cause.** It came with [making every call urgent](sos-over-http-goes-as-routine-and-is-dropped.md). A report's publisher is a hash of its key and its urgency, so only the outbox's memory knows such a retry.

**What a cure needs.** For a call that the node has made urgent, the post would look for the routine name too.
