# An interrupted `republish` overruled a later `--dismiss`
- State: fixed
- Kind: security
- Case: `rulings/dismiss-is-undone-by-an-interrupted-republish`
- Found by: an independent tester (a model)
- Test: `TestADismissalDuringACopyIsTheLaterWord` in `internal/protocol/ledger`

**How it showed.** The operator pressed Ctrl-C while `republish` waited, and ran `--dismiss`. Readers then got all 1,500 of the thief's updates.

**Cause.** It came with [the copy before a ruling](false-sighting-stretches-a-ruling.md). The node went on after its caller had gone, and then signed with the next serial.

**Fix.** The node stops when the request ends. It also refuses to publish if a dismissal has come, from anywhere, since the command began.

**Cost.** None.
