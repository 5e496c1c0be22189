# Knowing that one is current

## The problem

A tablet that was cut off from the post looked live after 75 s, since it still had links and lacked nothing that it
had heard of. It needs the time since it last knew that it had everything, with no clocks that agree.

## The rule

The post's stamp rises with time, and travels with its head. A node notes the head each time the stamp rises, on its
own clock, and is current as of that moment once it can deliver that head. Under load a node never holds the newest
head, so "is my prefix the head?" would never say yes; hence the queue of dated heads, spaced by their age.

Rejected without a trial:

- **The time since the stamp last rose.** A tablet that gets a fifth of the stream hears the post perfectly well.
- **Believing any rise.** Neighbours repeat a dead post's last stamp. A tablet that starts among them, or joins two
  islands, sees one or two rises, and so does one that wakes to a queue of old frames. It takes three, 200 ms apart.
- **Dating a head by the stamp's own value.** That counts the trip, which on an idle strip 200 hops deep is about 50 s,
  and a healthy idle mesh must read under 5.

## What went wrong

The first version passed on 40 nodes, and read 7.2 s on idle `levee-800`. Heartbeats sample the stamp hop by hop, and
each lost one widens a pause that the hops before it made. Pauses merge and never shrink. Now a node that sees a rise
1.5 s after the last passes it on at once, so the end of a pause overtakes its start.

| `levee-800`, idle, worst node over 30 s | `stale_s` before | after | Mean frames a second on a link, before | after |
| --- | --- | --- | --- | --- |
| The scenario's own loss | 3.0 (7.2 with an earlier link meter) | 1.6 | 1.94 | 2.09 |
| 15% loss | 32.2 | 2.0 | 2.32 | 2.43 |

Go's monotonic clock stops while a device is suspended, so a tablet would wake from an hour's sleep one second stale.
`host/clock` adds the kernel's count of sleep, which makes a suspension the same to a node as a pause. It was tested
with made-up clocks only.

When a tablet began to take the live stream ahead of its backlog, one figure no longer did. `stale_s` keeps the
strict meaning. The map uses `live_stale_s`, and tells of missing history separately.

## The live page

- **Disks.** Hours left came from the pace of the moment, so a 20 MB burst marked every disk. They now come from the
  log's growth over the last hour. A new post divides by 10 minutes at least, which can only understate the rate.
- **Relays.** A link's rate is learnt from what it carries, so that of a slack link is old. A relay is advised only
  where the pace is 70% of the cut or more, somebody waits, and no more gets through than the links are said to carry.
- **One folder on two tablets.** Each report names its node's life in two bytes. A restart also gives two lives, and
  the old one's reports may come late, so it takes an overlap of two periods. Relays queue each life apart, or one twin
  would always overwrite the other.
