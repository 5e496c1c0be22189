# Events whose sync had failed came again after a clean restart
- State: fixed
- Kind: wrong
- Case: `bridges/failed-sync-repeats-events-later`
- Found by: an independent tester (a model)
- Test: `TestWhatAFailedSaveDidWriteIsNotSentAgain` in `internal/api/bridge`

**How it showed.** 41 of 100 markers were published again.

**Cause.** A failed save was taken for one that wrote nothing, so its records were never deleted.

**Fix.** After a failed write the file is cut back to its last good size, even if there is nothing more to write.

**Cost.** None measured.
