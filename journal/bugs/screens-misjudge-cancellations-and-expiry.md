# ATAK shows two cancellations if both sides of a split cancel an order, and a cut-off map counts no stopped time towards an order's expiry
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Only the map merges repeated cancellations, and its count of time stops with the program. A breach of a geofence is also called an SOS.

It has no fix yet.
