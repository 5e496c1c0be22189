# A restart of the node made cot-out send an SOS twice
- State: fixed
- Kind: wrong
- Case: `disks/node-restart-makes-cot-out-send-an-sos-twice`
- Found by: a tester
- Test: `TestACallIsSentOnceWhateverErrorTheNodeGives` in `internal/api/bridge/cotout`

A stopping node answers 504, though it may have saved the report. The bridge tried again without the subject after any error, which made another report under the same key. [The courier](../a-courier-that-keeps-everything.md) drops a subject only when the node says that the tablet's share of the state is used up.
