# Past its bounds, the map leaves out new features, or does not start
- State: open
- Kind: wrong
- Case: N60
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The map leaves out new features past 50,000, drops the oldest of 200 orders and alarms even if unacknowledged, shows old acknowledged orders again past 50,000, and does not start with a state file of 512 MiB. Bounds by choice; the last could set the file aside and start.

At 89f110f the evidence was in map.md. [A part](map-does-not-start-with-a-huge-file.md) is fixed. [A part](one-crew-pushes-an-order-off-every-map.md) is fixed.

It has no fix yet.
