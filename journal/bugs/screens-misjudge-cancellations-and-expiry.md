# ATAK shows two cancellations if both sides of a split cancel an order, and a map's count of the post's time can be late
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnOrderThatBothSidesOfASplitCancelIsCancelledOnceInChat` in `internal/api/bridge/cotout`

Only the map merges repeated cancellations.

Until the post's next packet, a map counts no time for which its device was off, and a new map none from before its start. An order then expires late on a tablet that is cut off, and on a quiet site a silent crew looks live for up to five minutes. A cure needs the node to give the post's present time.

**Fixed in part.** A map [counts the time for which only it was stopped](restarted-map-shows-a-silent-crew-as-live.md). It no longer calls a crew's breach of a geofence an SOS (`TestAnSOSOutlastsAndFollowsItsOwnDevicesPosition`).
