# One reader's hole was given to the next, which skipped all before it
- State: fixed
- Kind: loss
- Case: api/filtered-reader-skips-all-before-a-hole
- Found by: a tester (a model)
- Test: `TestOneReadersHoleIsNotGivenToTheNext`

`subscribe --subject roads/` stopped at a hole. Run again at once with `--skip-gaps`, it printed 1 of the 11 closures that the node held.

A binary stream could not carry an error, so the node filed it under the place where the request had begun, and gave it to whoever next asked from there.

The error is now a record in the reader's own stream, and the file of owed errors is gone. See [who moves a reader's cursor](../who-moves-a-cursor.md).

Cost: a program with its own binary reader must send `Tidecast-Notices` to learn of an error that is found after the headers.
