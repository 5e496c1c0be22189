# A stuck modem with its own routing rule silenced the post
- State: fixed
- Kind: hang
- Case: `outside/stuck-card-with-its-own-route-silences-the-post`
- Found by: a tester (a model)
- Test: `TestAStuckCardIsKnownThoughARuleChoosesIt`

**How it showed.** 11 s after the modem stuck, the post had lost every link, and blamed the cable.

**Cause.** The node guessed a datagram's card from the source that the system would choose for its destination. A rule that routes by source sent it by the modem, so it filled the cable's socket.

**Fix.** The node asks the kernel for the route, with both addresses. It guesses only where the system will not say.

**What it cost.** Nothing measurable: one question replaces another.
