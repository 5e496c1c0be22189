# A map's count of the post's time can be late
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAMapThatStartsCutOffKnowsHowLongAgoThePostSpoke` in `internal/api/standing`, which skips while it shows, and `TestAnOrderThatBothSidesOfASplitCancelIsCancelledOnceInChat` in `internal/api/bridge/cotout` for a part that is fixed

Until the post's next packet, a map counts no time for which its device was off, and a new map none from before its start. An order then expires late on a tablet that is cut off, and on a quiet site a silent crew looks live for up to five minutes. A cure needs the node to give the post's present time.
To add the node's staleness to its last packet's time was weighed, and not built: a node that is behind may hold a packet from after it was last current, and the order would then expire early.

**Fixed in part.** A map [counts the time for which only it was stopped](restarted-map-shows-a-silent-crew-as-live.md). It no longer calls a crew's breach of a geofence an SOS (`TestAnSOSOutlastsAndFollowsItsOwnDevicesPosition`).
ATAK showed two cancellations if both sides of a split cancelled an order. A connection whose last message on a subject was a cancellation is now spared the other side's, which is acknowledged once the first has been read. That holds [on the losing side too](losing-side-still-reads-two-cancellations.md).
