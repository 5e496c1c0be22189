# On the broker's machine, an MQTT reading is confirmed once it is on that one disk

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/readings-are-confirmed-on-one-disk.py`

**How it shows.** With the post off, a bridge took 20 readings and lost its folder. None was ever published, though the broker survived. The rest is by reading.

**Cause.** The broker confirms a reading to its sensor before the bridge has it, and saves only now and then. On the same machine the bridge then confirms it from its own folder, since waiting for the mesh would put it on no other disk. At a broker other than mosquitto the bridge may not notice a loss.
