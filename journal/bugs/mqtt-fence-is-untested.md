# Two MQTT bridges might each drop a reading in a takeover during a change of topics, since the guard has no test
- State: open
- Kind: loss
- Case: N107
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The fence that stops two MQTT bridges from each dropping one copy of a reading, in a takeover during a change of topics, "is reasoned, and has no test".

At 89f110f the evidence was in journal/a-switch-is-one-saved-record.md.

It has no fix yet.
