# A sender that called again while cot-in stopped passed its own backlog
- State: fixed
- Kind: wrong
- Case: its test
- Found by: CI, on a busy machine
- Test: `TestASenderThatCallsAgainDuringAStopDoesNotPassItsOwnBacklog` in `internal/api/bridge/cotin`

**How it showed.** At a SIGTERM, 200 events were published mixed with newer ones of the same units, and a TAK client saw every boat go back. Freezing the bridge for 1.6 s before the signal gave that in three runs of three.

**Cause.** A bridge that is stopping ends its side of each connection, and still takes new ones for a moment. The sender closed and called again. A host's new connection waited only for those that were seen to have hung up, and this hang-up was still in the sender's system, behind more events than the bridge's socket could hold. So both were read at once.

**Fix.** During a stop, a new connection waits for all of its host's that are being read, since the stop ends each of them.

**Wrong turns.** The spool and cot-out were suspected. But the node's own stream had the wrong order, and the next run had found nothing waiting.

**Cost.** A stop can take a few seconds longer when a host calls during it.

[A bridge that is not stopping](sender-passes-its-own-backlog.md) had the same fault.
