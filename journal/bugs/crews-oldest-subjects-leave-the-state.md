# Past a crew's share of the state, its oldest markers are removed with no word to it

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestASendersOldestSubjectGivesWayPastItsShareOfTheState`, which pins it

**How it shows.** A crew that shares many outlines loses its earliest.

**Cause.** The post makes room by removing the crew's oldest subjects, where any other full state refuses the new one. [Calls are spared](share-of-the-state-drops-a-call.md).
