# `publish --urgent` gave up at a busy post
- State: fixed
- Kind: promise
- Case: `clients/urgent-command-refused-when-busy`
- Found by: an independent tester (a model)
- Test: `TestCommandsOutlastABusyNodeAndAProxysErrors` in `cmd/tidecast`

**How it showed.** It exited 1 with nothing sent, though the same order over HTTP was accepted.

**Cause.** It first asks for the status, to catch a wrong address, and took a 503 for one.

**Fix.** A node's own 503 is `client.ErrBusy`, which shows that it is there.
