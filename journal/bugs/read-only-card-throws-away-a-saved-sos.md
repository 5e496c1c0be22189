# A read-only card made cot-out delete a saved SOS
- State: fixed
- Kind: loss
- Case: `disks/read-only-card-throws-away-a-saved-sos`
- Found by: a tester
- Test: `TestACallIsSentOnceWhateverErrorTheNodeGives` in `internal/api/bridge/cotout`

The node answered 507 for six seconds, and the bridge took that as final. [The courier](../a-courier-that-keeps-everything.md) keeps trying, and tells the crew the node's reason. The cost: a full outbox is no longer NOT SENT at once, but NOT YET until 16 MiB wait.
