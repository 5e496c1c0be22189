# A subscriber waited for ever behind a tunnel whose far end had died
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model), from the code
- Test: `TestASubscriberGivesUpAConnectionThatHasNoHeartbeat` in `internal/api/client`

**How it showed.** A server that answered and then fell silent kept the client waiting.

**Cause.** A node sends a heartbeat every 10 s, and the client never missed it. TCP's own probes reach only the tunnel's near end.

**Fix.** The client connects again after 35 s with no byte. The time that its caller takes over updates does not count.

**Cost.** None.
