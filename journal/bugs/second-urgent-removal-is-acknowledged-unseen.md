# The map acknowledges a second urgent removal of a marker without showing it
- State: fixed
- Kind: wrong
- Case: `screens2/second-urgent-removal-is-acknowledged-unseen`
- Found by: an independent tester (a model)
- Test: `TestEachUrgentRemovalOfARoutineValueSounds` in `internal/api/livemap`

**How it shows.** It takes plain use. The tester saw this: a routine marker ("ford is passable") is removed urgently, put back, and removed urgently again. The second removal never shows or sounds, and the post lists the crew as having acknowledged it, with no tap.

**Cause.** It looks for repeats only among alerts. So it misses the routine update that put the marker back, and takes the second removal for a copy of the first.

**Fix.** A cancellation is taken for a repeat only if one of the two is from a branch, and the map has read no routine value of its subject. Any other sounds.
