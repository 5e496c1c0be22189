# `publish --follow` loses lines written during a `copytruncate`, and skips those over 1 MiB
- State: open
- Kind: loss
- Case: N76
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

`publish --follow` loses lines written during a `copytruncate`, and reports and skips lines over 1 MiB.

At 89f110f the evidence was in 565e4538, 383d3df6; cli.md; bugs/refilled-log-is-known-only-by-its-ends. [A part](follow-repeats-an-edited-log.md) is fixed.

The first are in no file once the log is emptied, and the second fit in no update. So no fix seems possible, but no second reader has checked that.

**Does the argument hold?** A tester (a model) who had not written it says: only for `copytruncate`. A line of over 1 MiB could stop the command, and repeats after an edit have no argument.
