# A split can leave an empty update that nobody published beside a keyed report or a file
- State: open
- Kind: wrong
- Case: N69
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAKeyedReportThatBothSidesOfASplitAcceptedIsReadOnce`, which pins it

After real runs published a keyed report and a put twice, the manual gained "a split can leave an empty update beside it", so readers get an update that nobody published.

At 89f110f the evidence was in 5d1d8f06, 60c05719; reports.md, files.md.

It has no fix yet.
