# Readings that a bridge had saved were never sent after `--broker` changed
- State: fixed
- Kind: loss
- Case: `changed-broker-strands-saved-readings`
- Found by: review
- Test: `TestWhatWasSavedGoesOnceAfterAChangeOfBroker` in `test/system/bridges`

**How it showed.** By reading the code: a bridge that is pointed at a replacement for a lost broker never opened its old spool.

**Cause.** Spools are named after the broker's address.

**Fix.** At its first run with an address, a bridge takes on the spools and notes that a stopped bridge has for the same session. If the broker is the same, their repeats are recognised as usual.

**Cost.** Going back to an address that was used before inherited nothing, until [the next fix](second-broker-doubles-readings.md).
