# A killed cot-out lost an SOS that it had read
- State: fixed
- Kind: loss
- Case: `disks/killed-cot-out-loses-an-sos`, N98
- Found by: a tester
- Test: `TestACallIsOnDiskAsSoonAsItIsRead` in `internal/api/bridge/cotout`

The bridge saved only what had waited 0.25 to 0.5 s. [The courier](../a-courier-that-keeps-everything.md) saves each event as it reads it, at the cost of about three syncs for each. What is still in the socket, or in that first sync, dies with the process, since CoT has no acknowledgement. The crew then gets no "has reached the command post".
