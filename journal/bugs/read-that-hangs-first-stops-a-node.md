# A card that hangs in a read, before any write has hung for 2 s, stops its node
- State: open
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

The loop leaves reads to the disk's jobs only once a job has hung.

It has no fix yet.
