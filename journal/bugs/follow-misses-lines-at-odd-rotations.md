# `publish --follow` can leave out lines of a log that has two writers, a dated heading or a clock that goes back

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** Each is what an earlier fix left: [two writers](follow-drops-lines-at-logrotate.md), [a heading whose lines begin like readings](follow-drops-a-heading-with-two-dates.md), [names that are no count](follow-learns-a-naming-after-the-clock-goes-back.md), and [a copied folder](follow-repeats-a-log-whose-folder-was-copied.md).

**Cause.** The command infers a file's place in a log from its name, its times and its first lines.
