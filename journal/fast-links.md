# Filling a fast LAN

## The problem

Five nodes on loopback must carry 20,000 updates of 1 KB a second, with the code that is tuned to sleep at 300. The first build
carried 27,000. Putting the node on one thread, to [save wake-ups](cheap-wake-ups.md), then lost that. All figures are from
`test/system/speed`, on a machine that other programs kept at a load of 35 to 75.

| threads | updates/s, two runs at load 75 |
| --- | --- |
| 1 | 14,400 and 16,200 |
| 2 | 20,700 and 23,500 |
| 8 | 20,100 and 21,500 |

## Threads follow the work

My first rule added threads when the process used over half a core. Timing every interface showed what was wrong with it: bulk
publishing of 100-byte updates ran at about 190,000 a second, but 6 runs in 16 fell to between 18,000 and 83,000.

I blamed the admission pace, then the disk. The post was not holding back, and a slow run had less I/O stall than the fast ones.
The kernel's scheduler statistics had the answer: in two seconds the post's one thread ran for 360 ms and waited for a core for
1,470 ms. Starved, it never reached half a core, so it never took the threads that would have let it run elsewhere.

The rule now counts frames, and bytes handed to readers. Updates accepted in the first 1.5 s, over 14 starts each:

| rule | least | most |
| --- | --- | --- |
| Always one thread | 35,000 | 91,000 |
| By CPU time | 23,000 | 247,000 |
| Always four | 152,000 | 287,000 |
| **By work done** | 180,000 | 275,000 |

The last row was run a minute after the others.

## Trains

At full speed 47% of the post's time was in `sendmmsg`, although it already sent 32 datagrams a call. The cost is per datagram,
in the network stack. With `UDP_SEGMENT`, datagrams of one size to one peer cross it once. In alternating runs:

| sending | updates/s |
| --- | --- |
| A message for each datagram | 22,400, 21,700, 20,200 |
| **Trains** | 24,600, 28,500, 26,400 |

A path with a small MTU refuses trains. The socket then loses that one, and sends singly from there on; I checked this across
network namespaces with an MTU of 1,280.

## Between interfaces

Apart from the starved post, the Go package, HTTP and the command line published in bulk no further apart than two runs of one
of them: the mesh is the limit. One at a time, the Go package and HTTP both took under 5 ms, which is the chain of syncs.
The command line adds about 7 ms to start a process. Reading as JSON events was three to four times slower than the framed
format, and still six times faster than the mesh, so the command line and the cluster read frames and I left events alone.
