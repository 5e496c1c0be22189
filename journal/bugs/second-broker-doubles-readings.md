# A second broker's bridge, at its first run, sends what a stopped one had saved
- State: open
- Kind: wrong
- Case: `connectors/second-broker-doubles-readings`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/second-broker-doubles-readings.py`, and `TestWhatWasSavedGoesOnceAfterAChangeOfBroker` in `test/bridges`

**How it showed.** With the same topics and folder, 200 readings came twice once the first bridge was started again.

**Cause.** That start looks just like [a change of broker](changed-broker-strands-saved-readings.md), where leaving the spool would lose readings. The Go test shows that behaviour, and the script shows the repeat.

**Fix.** None yet. Asking whether the other address still has the session could tell the two apart. Until then, give each broker's bridge its own `--state`.

**Cost.** None.
