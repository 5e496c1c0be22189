# A restarted post lists no orders
- State: fixed
- Kind: promise
- Case: `crews/restarted-post-lists-no-orders`, `core1/one-bad-packet-empties-the-posts-orders`
- Found by: a tester (a model), on real processes
- Test: `TestARestartedPostFindsItsOrderBehindManyAlarms` in `internal/lab/sim`, and `TestThePostComesBackToAPacketThatItCouldNotRead` in `internal/protocol/rollcall`

The search for the latest orders gave up for good after 1,024 packets, or at one that the post could not read yet.

It now goes on until it has 16, and comes back to a packet that is lacking. `GET /v1/orders` finishes the search before it answers. The first such request may read every urgent packet.
