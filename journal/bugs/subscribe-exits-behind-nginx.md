# `subscribe` ended when its node restarted behind a proxy
- State: fixed
- Kind: promise
- Case: `clients/subscribe-exits-behind-nginx`
- Found by: an independent tester (a model)
- Test: `TestCommandsOutlastABusyNodeAndAProxysErrors` in `cmd/tidecast`

**How it showed.** It exited 1 on "502 Bad Gateway".

**Cause.** Only a node's own 503 counted as being out of reach.

**Fix.** So do a proxy's 502, 503 and 504, for every request of the client.
