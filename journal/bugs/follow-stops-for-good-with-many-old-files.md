# `publish --follow` stops for good if a log has more old files than it may open

- State: open
- Kind: hang
- Case: `programs/follow-stops-for-good-with-many-old-files`
- Found by: a tester (a model)
- Test: `test/open/remains/follow-stops-for-good-with-many-old-files.py`

**How it shows.** With 300 hourly files and a limit of 256, it published 2,470 of 3,010 lines and said "too many open files". It never reached the log itself. A second run stopped at the same place.

**Cause.** `host/logtail` keeps every listed file open for as long as it exists, and opens the log last.

**What a cure needs.** An old file would be closed once it is sampled or settled, and known by its inode and birth.
