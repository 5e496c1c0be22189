# A marker that a crew deletes in ATAK stays on every other screen

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAMarkerThatItsCrewHasDeletedIsOnNoOtherScreen`, which is expected to fail

**How it shows.** A marker is still in the state after its crew has deleted it. No real ATAK has been tried.

**Cause.** ATAK sends nothing when a marker is deleted on its own screen. The bridge passes on only the details that it knows.

**Why the bridge cannot tell.** A crew that deletes a marker and a crew that keeps it send the same bytes, and a server cannot ask ATAK what it shows. So only a further act of the crew's can help, such as a word to the contact `tidecast`. That is not built.
