# Two breaks in a row repeat all the MQTT readings that wait, marked

- State: open
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `test/open/remains/second-restart-repeats-all-that-waits.py`

**How it shows.** 2,000 readings wait for the mesh. The bridge is killed, started, and stopped as soon as it has connected. All 2,000 come twice, the second time marked `may_repeat`. Two quick restarts of the broker repeated 13,474 of 20,000. Nothing is lost or unmarked.

**Cause.** `queue.prepare` puts in doubt whatever a connection has passed without. A broker that had gone back to an older save may have sent a new and equal reading into that connection, under the same packet id, and would now call it a repeat.
That was always so from another machine. On the broker's own it is new, since [readings now stay unconfirmed](../when-a-reading-is-confirmed.md) until the mesh has them.

**Why it stays.** Without the doubt that new reading would be lost. A first repeat that matches does not lift it, since an older save has the first ones too. Confirming from the spool again would lose all that waits with the bridge's folder, which is worse than marked repeats.
A cure needs proof that the broker has not gone back, such as its uptime or, on its own machine, its process. That covers only breaks of the bridge, and is not built.
