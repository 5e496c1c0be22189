# Untidy networks

## The problem

The UDP radio knew one address for each peer, the last that it had heard, and left the rest to the routing table. In
network namespaces, with 300 updates a second offered:

| The tablet's link | before | after |
| --- | --- | --- |
| Silently drops packets over 1,100 bytes | 0 | 300 |
| 500 kbit/s, and a cable is added | 48 | 300 |
| 500 kbit/s, and 2 Mbit/s is added | 48 | 212 and 217 |
| 240 listed peers off, and a send buffer of 208 KB | 241 | 300 |

All nine odd ways of addressing a LAN in `test/system/paths` failed, as did a NAT in front of a second address. Each figure is one
run of 20 s of `BenchmarkOffered300`.

## Sizes: cut frames in the radio

A frame size for each link would have reached the packets, whose size is signed and stored, and every scheduler. Cutting
in the radio keeps 1,400 bytes as the contract. The price is that a frame in two pieces is lost nearly twice as often.
IP fragments would do the same work, but only where ICMP gets back, so the socket now forbids them.

Probing every path every second would cost a 500 kbit/s radio 7%, and wake both ends. So each frame carries two bytes:
the longest datagram that its sender has heard since it last said. Three in a row that go unreported start a search. All
of it runs on the once-a-second timer that greetings already had. A search needs no timer at all: three padded probes
are followed by a bare one, whose echo says that the others have had their chance.

- **Reordering broke that at first.** With 15% loss and 5 ms of jitter, 7 seeds in 50 settled at 436 to 703 bytes on a
  path of 1,252, because the bare probe overtook the rest. A late echo now reopens the search; none of the 50 misses.
- **Overload looks like a narrow path.** A policer at 62 KB/s, or a queue of two frames, drops long datagrams and passes
  short ones, and the search settled at 128 to 493 bytes on a path that took 1,407. A volley now holds a control of the
  longest size known to pass, and a loss counts only if the control arrives. Both then stay at 1,407.
- **I first probed only on doubt.** That worked while the link layer padded its first frames. When it stopped, data
  frames fitted a tunnel of 1,280, nothing was doubted, and status showed 1,407. A path is now asked once, and every
  30 s while it carries data too short to prove it.

`BenchmarkCost` gave the worst tablet 4.0 and 5.2% of a core before, and 5.1 and 5.3% after, at a load of 35: any cost is
within the noise.

## Choosing a path

Round trips do not tell an idle radio from a cable, and would prefer a near, slow path to a far, fast one. The measure is
the spacing of three full probes at the far end, over the square of the share that is echoed. A move takes two
comparisons won by 1.5 times.

- **The link never moved**, in 60 s. I suspected tokens left in the shaper's bucket. The probes had left as one GSO train,
  which the shaper passed whole. Flushing after each fixed it: 3 to 5 s.
- **An idle shaper lets any few probes through**, so a slow path looks fast as soon as it is left, and the link swings
  between two limited paths: 157 a second on 2 Mbit/s beside 500 kbit/s. Remembering the rate that a path showed in use
  gives 217. A fixed memory is either too short for that, or too long when the rates swap. So it lasts 10 s times the
  square of the ratio, which is the one rule that bounds both. I did not measure other shapes.
- I first remembered only the volley that decided a move. That could be a flattered one, and a link that left because
  its probes were lost remembered nothing: 1 run in 6 went back to the slow path for 3 s. The bytes sent are no better a
  measure, since the link layer overdrives a path at times (3 runs in 14). The recent worst volley is kept now, and 1 run in 14 went back within 40 s.
- A shaper in use saves up tokens too, and then wins a comparison. With two wins needed in a row, moves between 500 kbit/s
  and 20 Mbit/s took 10 and 17 s. With four rounds allowed for the second win, they took 3 and 6 s.
- Comparing every 5 s took 27 s to leave a path that lost 40%. Every 2 s, but only after 128 KB, takes 12 s, and an idle
  link compares next to never.

Using two paths at once would add their rates, but the link layer models one queue, and would see reordering.

## Addresses

A greeting goes to 255.255.255.255 by each card in turn, with the card named in `IP_PKTINFO`. That needs no route and no
agreement on masks. An answer leaves from the address that was asked, which is what NATs and firewalls want.

Always answering by the card of arrival breaks networks that route each way differently, and never doing so breaks two
cards in one subnet. So a message says whether it was itself sent by a card, and is answered in kind.

With reverse-path filtering, IPv4 between unrelated addresses cannot work, but IPv6's link-local addresses do. Beside
IPv4 they are greeted every third second, which adds a third to a crowded LAN's greetings where every second would double them.

Android refuses netlink but answers `SIOCGIFCONF`. That is from its reputation: the tests imitate it with seccomp.

## Peers that are off

A datagram to an absent host waits 3 s for ARP, charged to the socket's buffer, so a few hundred calls a second left the stream
no room. A second socket for calls would need another port, which firewalls and NATs would not know. Silent peers
are called in turns, as many as the granted buffer allows. This machine grants 8 MB and hid the fault (300 a second with
the old code), until the test denied the node its larger buffer.
