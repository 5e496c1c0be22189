# `publish --follow` loses lines written during a `copytruncate`, skips those over 1 MiB, and repeats a log after some edits
- State: open
- Kind: loss
- Case: N76
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

`publish --follow` loses lines written during a `copytruncate`, skips lines over 1 MiB, and publishes a whole log again after an edit that it cannot place; a long log that is refilled is found out late, and lines then come twice.

At 89f110f the evidence was in 565e4538, 383d3df6; cli.md; bugs/refilled-log-is-known-only-by-its-ends. [A part](follow-repeats-an-edited-log.md) is fixed.

It has no fix yet.
