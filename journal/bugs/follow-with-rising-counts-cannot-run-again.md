# `publish --follow` cannot be run again on a log whose counts rise with time
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestFollowingAgainFindsRisingCountsInTheOrderOfTheFirstRun` in `internal/api/follow`

**How it showed.** A logger names its old files `.1`, `.2` and so on, with the highest the newest. The first run follows them as they come. A second reads `.2` before `.1`, and the post refuses it. Nothing is lost or repeated, but the log needs a new key, which repeats it all.

**Cause.** Old files are ordered by name, as logrotate gives them, with 1 for the newest.

**Fix.** If the post refuses a run that has published nothing new, the command tries each order that an earlier run can have had: the files that were there at its start from the highest down, and the rest as they came. A wrong order is refused at its first different line, so it publishes nothing.

**Wrong turns.** Going by the files' times. Copying a logrotate folder in the order of its names gives the same names and times as a logger whose counts rise, and the two need opposite orders. So a first run still goes by the names, and warns.

**Cost.** Up to one refusal for each old file.
