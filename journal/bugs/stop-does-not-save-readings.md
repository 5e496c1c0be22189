# Readings that the broker had lost were not saved at a stop
- State: fixed
- Kind: loss
- Case: `bridges/stop-does-not-save-readings`
- Found by: an independent tester (a model)
- Test: `TestReadingsThatTheBrokerHasLostAreSentFromTheSpool` in `test/system/bridges`

**How it showed.** The bridge said that 500 would go at its next start, and 25 did.

**Cause.** A reading was saved only once it was offered.

**Fix.** Every message is saved as it comes.

**Cost.** A backlog is written to the post's disk too.
