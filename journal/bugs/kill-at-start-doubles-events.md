# Events that moved between two spools were sent from both
- State: fixed
- Kind: wrong
- Case: `bridges/kill-at-start-doubles-events`, `bridges/second-cot-in-doubles-events`
- Found by: an independent tester (a model)
- Test: `TestEachSavedEventGoesOnceAndInOrderWhereverTheBridgeIsKilled` in `internal/api/bridge`

**How it showed.** A kill during the move, or a second bridge that waited for the first file's lock, doubled all 50 markers.

**Cause.** Events were copied from a starting spool to the site's, and nothing tied the copy to the removal.

**Fix.** Nothing moves. A spool learns its site where it lies. See [One record for each message](../one-record-for-each-message.md).

**Wrong turns.** The first spool trusted every record with a sound checksum. The simulated power cuts showed that a torn write can keep a later offer and lose an earlier one, which reversed a unit's order and repeated a reading. Each write now begins with a record that shows the last to be whole, and only messages are taken from a torn one.

**Cost.** None measured.
