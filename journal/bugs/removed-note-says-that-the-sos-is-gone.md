# A crew is told that its SOS is gone when only a note of its was removed

- State: open
- Kind: wrong
- Case: `removed-note-says-that-the-sos-is-gone`
- Found by: a tester (a model)
- Test: `test/open/remains/removed-note-says-that-the-sos-is-gone.py`

**How it shows.** A crew pressed SOS and added the note "SOS: one is injured". The dispatcher removed the note as a duplicate.

**Cause.** It came with [telling a crew of any removed call](removed-sos-in-words-is-never-told.md), which does not look for another that stands.
