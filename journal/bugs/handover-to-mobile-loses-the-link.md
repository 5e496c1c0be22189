# Leaving the Wi-Fi for mobile data lost the link
- State: fixed
- Kind: promise
- Case: `runbook/handover-to-mobile-loses-the-link`
- Found by: an independent tester (a model)
- Test: `TestADatagramLeavesThoughItsSourceHasGone` in `internal/host/udp`

**How it showed.** A reader waited over 4 s, where a dead path is to be replaced in 2.

**Cause.** Paths kept the old source address, so the system refused every send until the link was dropped.

**Fix.** A datagram that is refused for its source is sent again with none. The peer's answer then teaches the path its new address. The wait is 1.3 s.

Forgetting the source in each path and listing, as was suggested, needs a rule for when to forget and when to trust again. The socket needs no memory.
