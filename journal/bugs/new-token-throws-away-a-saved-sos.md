# A new token made cot-out delete a saved SOS
- State: fixed
- Kind: loss
- Case: `disks/new-token-throws-away-a-saved-sos`
- Found by: a tester
- Test: `TestACallIsSentOnceWhateverErrorTheNodeGives` in `internal/api/bridge/cotout`

The node got its token before the bridge did. The bridge took every error but silence as final, so the first 401 deleted the call, with no client connected to be told. [The courier](../a-courier-that-keeps-everything.md) now ends a report only on the node's word that it is accepted or replaced.
