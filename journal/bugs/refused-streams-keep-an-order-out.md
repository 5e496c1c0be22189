# Refused streams used the room that is kept for orders
- State: fixed
- Kind: promise
- Case: `programs/refused-streams-keep-an-order-out`
- Found by: a tester (a model)
- Test: `TestARefusedRequestMakesWayAtOnce`, `TestNoRankOfRequestsUsesUpTheRoomOfAHigherOne`

**How it showed.** With 256 open files and 300 streams, four of six orders failed, and the others took 8 s or more.

**Cause.** A refused request lingers for a second, so that its client can read the answer. It did that on one of the urgent connections, and orders queued in the kernel behind it.

**Fix.** At the limit, a connection that only lingers makes way at once. Elsewhere, urgent readers could fill that room, a mark or an SOS without `urgent` had no right to it, and no reader had a place past the 512. Requests now have three ranks, and none can use up the room of a higher one.

**What it cost.** At the limit, a refused client that is still sending may see a reset in place of its 503.
