# After a split or a lost disk, a crew's reports can come late or twice, with empty updates between them
- State: open
- Kind: wrong
- Case: N70
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAReportOfAForgottenRunCannotKeepItsSubject`, which pins it

After trials broke the order of reports, the manual gained "any report can come late after a split or a lost disk", and lets a tablet add empty updates and a second copy of a report, so only the state, and not the stream, has a crew's latest position.

At 89f110f the evidence was in e5465d3e, 37aa08db; reports.md.

It has no fix yet.
