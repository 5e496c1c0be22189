# Cards that fail

## The problem

Testers (models) found six faults with real network cards. The worst was that one card which kept its carrier and stopped sending silenced the whole post within three minutes.
The rule that we wanted is that a card which is stuck, absent, replaced or lying costs only its own links, and that the status names it.

The options below were argued, and only the chosen ones were built. All was tried on virtual cards in network namespaces, and none on real hardware.

## A stuck card

Linux charges a datagram to its socket until the card has sent it. With the usual limit, 425 kB of them leave no room for any other card.

| option | |
| --- | --- |
| Stop sending to a card that seems stuck | A link at 5,000 frames a second fills the buffer in 40 ms, before anything can notice. What is charged stays charged. |
| A larger buffer | It needs root, and greetings fill any buffer in the end. |
| A whole socket for each card, with its own reader | Each reader has 2 MB of buffers, and a machine with containers has a hundred cards. |
| **A socket for each card that only sends** | Chosen. They share the port by `SO_REUSEPORT`, and a program of one instruction gives all arrivals to the first. That one is bound before it allows sharing, so a second node is still refused the port. |

A route that names no card is put down to the card whose address the routing table would send from. With policy routing that can be the wrong one, and two cards then share a buffer as before.
Where such a socket cannot be made, the node's own does.

A card counts as stuck once its socket holds more than five seconds of its datagrams could have been charged. A queue that merely stands does not show that, and nor do calls to absent hosts, which Linux keeps for 3 s.
In the test the status named the card 6 to 7 s after it stuck. In the tester's script, a tablet on the other card kept its 300 updates a second with the stuck card's buffer full.

## Trains that are lost in silence

Probes went singly, so that a shaper would show its rate, and so they never met the fault. A busy link now also sends three of them as one train each second, with a single one after it as the control.
The fault was named about 2 s after the load began. Proving trains before their first use would spare those seconds, but every burst on a sound cable would then start slowly.

Other trains formed by chance, such as three echoes in a row, or the pieces of one frame. Now only a busy link's frames lead one.

## The card of `--listen`

- In IPv6 the card in `PKTINFO` is strict only if no source is given, and a bound socket always gives one. So that card's sending socket is bound to the card. It would then be given the card's arrivals, so it is also connected to itself.
- While no working card has the address, nothing is sent off the machine. The card is now named for its own subnet too, since that route goes the moment the card does, up to 5 s before the next survey.
- A link-local address binds the socket to the card's index. It is opened again for each new index. Listening on all addresses and filtering would be shorter, but would take the port from other nodes on the machine.

## Edge cases

- `ip link set CARD gso_max_segs 1` works around a driver that loses datagrams sent in batches, and `ip route add default dev CARD` around `rp_filter`.
- With an IPv6 address in `--listen` on Linux before 5.7, a node must run as root, or it reaches only the peers to which that card is the preferred route.
- A node takes up to 16,384 peers, notices a new network within 5 s, and splits datagrams down to 128 bytes.
