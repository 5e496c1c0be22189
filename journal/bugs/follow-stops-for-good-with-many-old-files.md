# `publish --follow` stops for good if a log has more old files than it may open

- State: fixed
- Kind: hang
- Case: `programs/follow-stops-for-good-with-many-old-files`
- Found by: a tester (a model)
- Test: `TestFollowingHoldsOnlySoManyFilesOpen`

**How it showed.** With 300 hourly files and a limit of 256, it published 2,470 of 3,010 lines and said "too many open files". It never reached the log itself. A second run stopped at the same place.

**Cause.** `host/logtail` kept every listed file open for as long as it existed, and opened the log last.

**Fix.** A log holds at most half of the files that the program may open: the newest, then those with unsettled lines from the oldest on, since rotation deletes those first. Any other is opened for each use, known by its inode and birth, and looked for in its folder if it has been renamed. One that has left is treated as after a stop.
Closing every old file was simpler, but only an open one can be read after it is deleted.

**What it cost.** Nothing below that number of files. Beyond it, a file that is not held and is deleted before it is read is lost, with a warning.
