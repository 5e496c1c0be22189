# A ninth publisher starved beside eight cameras
- State: fixed
- Kind: promise
- Case: `clients/ninth-publisher-starves`
- Found by: an independent tester (a model)
- Test: `TestPublishersOfAnySizesGetEqualBytes` in `internal/protocol/ledger/offers`

**How it showed.** A publisher of 8 KB updates got under a tenth of each camera's bytes.

**Cause.** Anything over four packets needed one of eight places. It got one when a photo ended, and gave it up after each update.

**Fix.** Updates of up to 128 packets have [a pool](nine-photos-hold-up-an-order.md) that photos cannot fill. Within a pool, the publisher that has begun the fewest bytes is first in line, and room is kept for it.

**What failed.** The first version raised a publisher's count to the room's whenever it was behind, so as to give no credit for idleness. Beside photos of 1 MiB, one of 200 KB then lost every tie, and got 45% of its due. Only a new queue starts from the room's count now, and credit is capped.

**What was not tried.** Making good the missed turns. The publisher that catches up would stop all the others for as long as a photo takes.
