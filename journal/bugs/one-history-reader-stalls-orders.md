# One reader of old photos on a slow card held up orders for 11 s
- State: fixed
- Kind: promise
- Case: `clients/one-history-reader-stalls-orders`
- Found by: an independent tester (a model)
- Test: `TestATurnIsShortHoweverFarAnUpdateIsSpread` in `internal/protocol/ledger/reading`

A turn on the node's loop was bounded by the bytes that it returned. One update can be spread over 8,192 packets, which were all read in one turn, and every reader then waited out the rest that followed.

A reader now keeps its place and its part-read update between turns (`reading.Progress`). A turn that has used the disk ends after 10 ms. The orders of the case take 0.1 s.

The first design paused only between blocks. But the store reads a whole chunk only for a reader that goes in order, and photos that were sent side by side are read with a stride, at one read a packet.
So a turn may end anywhere but between adjacent packets of one block.

Cost: the rest after a turn is twice its length, and was capped at 2 s, which one long turn escaped. With 30 ms a read, the first photo takes 12.8 s where it took 4.3 s. A fast disk never pauses.

Three things are still done in one turn: the search for a new reader's place, finding where to go on after a hole, and expanding a compressed update that an earlier release stored.
