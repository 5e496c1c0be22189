# A bridge went on writing to spools that had been deleted
- State: fixed
- Kind: loss
- Case: `deleted-folder-loses-what-waits`
- Found by: review
- Test: `TestAFolderThatIsDeletedUnderABridgeIsWrittenAgain` in `test/system/bridges`

**How it showed.** After its folder was removed, a bridge that was stopped lost all that waited.

**Cause.** Writes to an open file succeed though it has no name.

**Fix.** Four times a second, and as it stops, a bridge lists its folder. It writes any missing spool again from the open file, and makes its notes and locks again.

**Cost.** A kill within a quarter of a second of the deletion still loses them.
