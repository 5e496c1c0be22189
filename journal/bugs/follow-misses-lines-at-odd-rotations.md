# `publish --follow` can leave out a dated heading, or a file from after the clock went back

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAFileFromWhileTheClockWasBackIsNotLeftOut`, which is expected to fail, and for the part that is fixed `TestANamingThatIsNoCountStopsInDoubtIfTheClockWentBack`

**How it shows.** Each is what an earlier fix left: [a heading whose lines begin like readings](follow-drops-a-heading-with-two-dates.md), [names that are no count](follow-learns-a-naming-after-the-clock-goes-back.md), and [a copied folder](follow-repeats-a-log-whose-folder-was-copied.md). [A second writer's late line](follow-drops-lines-at-logrotate.md) in a renamed file was staged once, and was published.

**Cause.** The command infers a file's place in a log from its name, its times and its first lines.

**Fixed: a clock that is still back.** With old files named by their weekdays, a clock that went back during a stop cost 24 of 48 lines. If the log is timed over a minute before the file that it became, the command now stops,
and `--in-doubt` says whether the files that seem earlier were the log. A clock that has caught up again by then leaves no such sign.

A log with [more old files than the command may hold open](follow-stops-for-good-with-many-old-files.md) also loses one that is deleted before it is read, with a warning.
