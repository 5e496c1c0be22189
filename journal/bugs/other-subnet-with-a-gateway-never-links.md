# A tablet with another subnet and a gateway never linked
- State: fixed
- Kind: hang
- Case: `runbook/other-subnet-with-a-gateway-never-links`
- Found by: an independent tester (a model)
- Test: `TestDiscoveryWhateverTheAddresses` in `test/system/paths`

**How it showed.** On the site's own switch it had no link. Without its default route it linked at once.

**Cause.** Naming a card does not skip the routing table. Linux takes a peer to be on the wire only if no route by that card matches, and a default route does.

**Fix.** IPv4 datagrams for a peer that was found on a card are sent with `MSG_DONTROUTE`. The flag belongs to a whole system call, so a batch is split where it changes.
