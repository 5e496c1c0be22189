# An SOS waits for minutes behind its tablet's backlog of short urgent reports
- State: open
- Kind: hang
- Case: its test
- Found by: the developer (a model) who let short reports pass long ones
- Test: `test/open/links/sos-waits-behind-short-urgent-reports.py`

Behind 600 urgent reports of 700 bytes, an SOS waits about two minutes for the tablet's ration of 4 KiB a second.

Short reports pass long ones, but never each other, since "SOS" and "We are safe" must keep their order. [Two other rules](../one-fate-for-each-report.md) were weighed, and neither was built.
A post that lifted the ration while the stream has room would shorten the wait. That has not been tried.
