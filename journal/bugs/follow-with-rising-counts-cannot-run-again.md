# `publish --follow` cannot be run again on a log whose counts rise with time
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestFollowingAgainFindsRisingCountsInTheOrderOfTheFirstRun` in `cmd/tidecast`

**How it showed.** A logger names its old files `.1`, `.2` and so on, with the highest the newest. The first run follows them as they come. A second reads `.2` before `.1`, and the post refuses it. Nothing is lost or repeated, but the log needs a new key, which repeats it all.

**Cause.** Old files are ordered by name, as logrotate gives them, with 1 for the newest.

**Why it is open.** Only the files' times tell the two ways apart, and copying a logrotate folder in the order of its names gives rising times too. A rerun could try the other order once the post has refused the first, but a first run has nobody to ask.

**Cost.** None, since nothing changed.
