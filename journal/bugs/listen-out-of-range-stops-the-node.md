# A node with `--listen` would not start out of range
- State: fixed
- Kind: promise
- Case: `runbook/listen-out-of-range-stops-the-node`
- Found by: an independent tester (a model)
- Test: `TestANodeStartsBeforeItHasItsAddress` in `test/system/paths`

**How it showed.** It exited at every start, so the crew could not read what its own disk held.

**Cause.** The address could not be bound while no card had it.

**Fix.** On Linux it is bound with `IP_FREEBIND`, and the missing address shows as radio trouble. A socket on every address does not get the option, since in IPv6 it would let datagrams leave from one that has gone.

**Cost.** A mistyped address now shows as radio trouble, where it stopped the node.
