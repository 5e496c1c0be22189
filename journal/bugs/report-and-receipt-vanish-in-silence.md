# A folder that loses a report's file and its receipt loses the report in silence
- State: open
- Kind: loss
- Case: N71
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

After trials lost a queued report and a saved acknowledgement, the manual gained "only the report's file is lost" and "if it loses both" (N57, N54); a folder that loses a report's file and its receipt loses it in silence.

At 89f110f the evidence was in 978d0653, 339d7980; bugs/deleted-report-is-lost-in-silence.

It has no fix yet.
