# The changelog said that bridges lose and repeat nothing, and the manual listed how they did
- State: fixed
- Kind: promise
- Case: `X5`
- Found by: review
- Test: `TestEachSavedEventGoesOnceAndInOrderWhereverTheBridgeIsKilled` in `internal/api/bridge`

**How it showed.** The two disagreed about kills, a full bridge and a destroyed disk.

**Cause.** The code did less than the changelog said.

**Fix.** The code is mended: see [K18](K18.md) and [the backlog](cot-in-drops-events-with-room-on-its-disk.md). What remains is the replacing of positions, which is meant, datagrams at a bridge whose disk is full too, and [K12](K12.md).

**Cost.** None measured.
