# `rp_filter` kept nodes of different subnets apart, and the status said nothing
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestNodesSayWhenTheSystemsFilterKeepsThemApart` in `test/system/paths`

**Cause.** With the filter on, even loosely, Linux drops all IPv4 and ARP from an address to which it has no route. The tests had the filter off.

**Why they still do not link.** The drop comes before any UDP socket. The filter lets through only a source of 0.0.0.0, and a packet socket sees what it drops. Both need `CAP_NET_RAW`, and a route needs `CAP_NET_ADMIN`.
A node runs with neither. That is from memory of the kernel's rules; only the drop and its three cures were run.

**Fix.** The node reads the kernel's count of such drops every 5 s. While that rises on a machine whose card has the filter, the status names the card and the cures.

**Cost.** Another program's steady traffic from an unrouted subnet gives the same message.
