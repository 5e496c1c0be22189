# A crew was told that its SOS was gone when only its note was removed

- State: fixed
- Kind: wrong
- Case: `removed-note-says-that-the-sos-is-gone`
- Found by: a tester (a model)
- Test: `TestACrewIsToldOfARemovalOnlyOnceNoCallOfItsOwnStands`

**How it showed.** A crew pressed SOS, and added a note that began with "SOS". The dispatcher removed the note. The tablet rang to say that the SOS was off every map, where it still stood. No release had this.

**Cause.** The notice was decided by one call alone, though it speaks of all of the crew's.

**Fix.** It is decided at the end of a review, and is shown only if none of the crew's calls stands.

**What it cost.** A crew with two calls hears nothing until the second is removed.
