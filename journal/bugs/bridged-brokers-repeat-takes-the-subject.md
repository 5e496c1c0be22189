# A bridged broker's repeat of a retained order replaces a later one

- State: open
- Kind: wrong
- Case: what is left of `brokers/bridged-broker-repeats-a-retained-order`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/bridged-brokers-repeat-takes-the-subject.py`

**How it shows.** A gateway had a retained order, and then a later one that was not retained. After the restart the state had the first again.

**Cause.** It reaches the bridge as the same packets as [an order that is truly given again](retained-order-given-again-leaves-the-state.md). Taking the subject off both left the state wrong with no mark.

By reading, an old copy can also take its subject [after a broker's power cut](shared-power-cut-puts-an-old-reading-on-show.md), if the bridge's disk took no writes before it restarted.
