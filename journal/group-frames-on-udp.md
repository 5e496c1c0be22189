# Group frames on an ordinary network

## The problem

With copies, 16 tablets on one Wi-Fi get [a twentieth](crowds-against-norm.md) of what one frame for all would give. The emulated air had group frames, and real radios had none.
They must need no setting, work with several nodes on a machine, and reach no network that the operator has kept a node from.

## The options

These were reasoned, not measured. No real access point was tried.

| choice | taken | left |
| --- | --- | --- |
| Address | The greetings' own broadcast. It already works across unrelated subnets, with IPv6 alone and under Android's routing, and it obeys `--listen` and `--no-discovery`. | A multicast group. It would spare other machines on a switch, but needs a join on every card, and a snooping switch with no querier may forget it. |
| Port | The discovery port, which all nodes of a machine share and firewalls already let in | The peer's own port, which misses nodes on other ports. A third port, which needs a new firewall rule. |
| Header | 9 bytes: the kind and the sender. A frame counts only if its sender is a known radio of the site. | The site's tag on each frame. That is 8 more bytes and a hash at every listener, for frames that the layer above must seal anyway. |
| A narrow card | The frame is lost, as on any network that drops group frames. | Pieces, which multiply each listener's loss |
| The interface | Two optional methods, so a radio written for an earlier release works unchanged | New methods of `Radio` |

The discovery socket rests up to 20 ms after a short batch, so that a crowd's greetings wake a node seldom. That would blur the timing of a neighbour's frames, and
hold a system that reads one datagram at a time to 50 a second. So it does not rest after a group frame in those two cases. Other listeners still read in batches.

## Cells in `tidecast cluster`

The cluster refused shared channels, because its ends exchange only timed messages. Within one box that is no obstacle: the box passes each channel once a tick.
On a site of nine nodes, six of them in a cell of 863 frames a second, the simulator accepted 145 updates a second and real processes 155, in one run each, with copies only.
A cell that would span boxes is still refused, since each box would give it a queue of its own.
