# On the broker's machine, an MQTT reading that waits for the mesh may be on only one disk

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/readings-are-confirmed-on-one-disk.py`, and for the part that is fixed `TestThisMachinesBrokerStillHasWhatALostFolderHadWaiting`

**How it shows.** With the post off, a bridge took 20 readings and lost its folder. None was ever published, though the broker survived.

**Cause.** The broker confirms a reading to its sensor before the bridge has it, and saves only now and then. On the same machine the bridge then confirmed it from its own folder.

**Fixed: a bridge that dies with its folder.** The broker now keeps its copy until the mesh has the reading. [The design](../when-a-reading-is-confirmed.md) has the figures and the costs.

**What is left.** The folder alone has what waited when the bridge was told to stop, what a later reading has passed, and all but the newest 30,719 or 64 MiB. The script stops the bridge.
A machine that is lost takes both copies. A broker's power cut loses what the bridge had not read. At a broker other than mosquitto the bridge may not notice a loss.
