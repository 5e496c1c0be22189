# A late report from a run that its sender has forgotten takes its subject
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAReportOfAForgottenRunCannotReplaceANewerOne` in `internal/protocol/uplink`, which skips while this shows

A report's [rank](../reports-in-their-senders-order.md) names its sender's last eight runs that sent a report with a subject. Two reports that name neither each other's run go by their places in the stream.
That is wrong if the older comes later, as from a neighbour that was away. It needs an emptied or restored disk between the two, or eight such runs.

If the sender lost its disk and has since died, nothing may be left that says which came first. While it lives it could say, by sending its latest report again with the other run's name. That is not built.
