# An event with a zone of +24:00 could not be saved
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model), from the code
- Test: `TestATimeInAnyZoneCanBeSaved` in `internal/base/cot`

**How it showed.** The event was taken, but its time could not be encoded, so its record in the spool was empty.

**Cause.** Go parses that zone, and will not write it as JSON.

**Fix.** Times are turned to UTC as they are read.

**Cost.** None.
