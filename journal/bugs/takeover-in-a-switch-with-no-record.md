# A takeover in a switch repeats readings if the broker keeps no record
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestASuccessorWithNoRecordRepeatsNothingOfASwitch` in `internal/api/bridge/mqtt`, which skips while it shows

**How it shows.** The broker retains nothing for the bridge, which dies in the middle of [a switch](../a-switch-is-one-saved-record.md). A bridge with another folder does not know the try's identifiers, so it publishes both copies. None is lost.

**Where no system could do better.** A switch that loses nothing has both subscriptions in force for a while, and must save somewhere which of the old one's copies have twins.
If the broker keeps nothing and the mesh is split, nothing that was saved reaches the successor. It sees the same copies for one reading as for two equal ones.

**Why it is open.** With the mesh whole, the record could be kept in the stream, and a broker that allows witnesses could keep it in subscriptions. Refusing every switch at such a broker would also end it, but would stop all who use a plain access list.
