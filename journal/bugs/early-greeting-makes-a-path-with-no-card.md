# A greeting in a node's first moment made a path that was bound to no card
- State: fixed
- Kind: promise
- Case: `TestLinkLeavesAPathThatGrowsWorse`, which failed once on a busy machine
- Found by: review
- Test: `TestAGreetingThatCameByNoKnownCardMakesNoPath` in `internal/host/udp`

**How it showed.** The link worked, but for a whole minute its path was `10.0.1.2:7379`, where the test waited for `10.0.1.2:7379 on first`.

**Cause.** The discovery socket is bound first, and then asks to be told each datagram's card. Linux gives no card for a greeting that was queued between the two.
The node took that as it does on systems that never name a card, and dialled by it. The routing table then steered the link, and the same path with its card was never enough better to replace it.
With a pause of 1.2 s between the two steps, 6 of 15 tests that wait for a card failed, and none with the fix.

**Fix.** Where sockets name cards, a greeting with none is passed over, as if it had come before the socket was open. The tests of paths are unchanged.

**Cost.** The node waits for that peer's next greeting, a second at most.
