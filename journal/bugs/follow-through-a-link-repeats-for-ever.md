# `publish --follow` published a linked log over and over
- State: fixed
- Kind: wrong
- Case: `clients/follow-through-a-link-repeats-for-ever`, `clients/follow-rereads-files-at-each-rotation`, `operator/follow-of-a-linked-log-repeats-for-ever`
- Found by: an independent tester (a model)
- Test: `TestFollowingReadsAFileWithTwoNamesOnce`, `TestFollowingReadsNoFileTwiceWhateverItIsRenamed`, `TestFollowingOrdersDatesThatEndInTheirYear` and `TestFollowingPassesOverNoNewerFileInSilence` in `internal/host/logtail`

**How it showed.** Where `gauges.log` is a link to the day's file, as cronolog makes it, five lines became 230,000 updates in 5 s. With counts that rise, or day-first dates across a month's end, each
rotation published old files again. Two testers found the first apart.

**Cause.** The follower remembered only the file that it was in, and took whatever sorted after it for new.

**Fix.** A run gives no byte twice. It keeps every file that it has read open until that leaves the folder, and lists a file with two names once. Dates that end in their year are sorted as dates.
A newer file that sorts as older ends the run with its name, and times that gainsay the names bring a warning.

**Wrong turns.** Remembering a file's number without keeping it open would not do: logrotate deletes the oldest file and makes the new one within a poll, and ext4 gives it the same number.
Ordering rising counts by the files' times was rejected, since a box with no clock and a slow copy both look like that.

**Cost.** One open file for each old one. With rising counts, a second run finds another order, and is refused.
