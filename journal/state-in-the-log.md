# The state is in the log, and a table keeps no removals

## The problem

Catching up meant replaying everything. After 3 million updates to 20,000 features, a new tablet on 100 packets/s still had 3,627 of them wrong after 17 minutes. The present state was a few seconds of that link.

## Where to keep it

These were measured with the real packer, or in the simulator, before anything was built.

| Option | Result |
| --- | --- |
| Fetch just the packets that hold each subject's latest update | 6 to 930 times the state, since a packet needs the start of its block |
| Hashed objects beside the log | 100 tablets got 14 to 39% of the cut, where the scheduler gave 89 to 97%. They would need their own receipts, quota and recovery. |
| A base and deltas | With full packets, a delta over half a sweep is 54 to 80% of the state |
| Pages of the post's table in the log | 13 s in the simulator. Chosen, since nothing else needs a new rule. |

## What the first design got wrong

**A page in every 16th block is not enough.** After a burst, the latest sweep is spread over 16 to 32 times its own size in full packets, and a quiet site takes many minutes to write another. So the post writes
a sweep at once in a lull. By itself that took a simulated tablet on a link of 100, which joined 20 s after a burst, from 61 s to 9 s.
The price is that pages may then add 80% to what a quiet stream takes to fetch, which is at most 16 packets a second.

The first test of a lull counted only what the stream costs to fetch. A hundred short packets a second on a pace of 100 passed it, and pages took more than their 6%. It now counts packets too.

**Removals cannot stay in the table.** They were to, so that a recovered update could revive nothing. But 12 new subjects a second that expire are 3 million in 72 hours. The options were reasoned, not run:

| Option | Trouble |
| --- | --- |
| Keep a hash and a place for each | 48 MB, and a new tablet's time grows with the history |
| Keep the newest, or those of the last hours | A longer split revives a subject, and nodes that began at different pages disagree |
| Ignore a recovered update that is older than the oldest removal forgotten | Every place on a branch is older than every place after it, so its new subjects vanish |
| Keep none, and read the log again from the fork when it matters | Chosen. It is exact, and runs at every recovery, so it is tested. |

That costs time in proportion to the log since the fork, in which the table is not exact and the post's pages are empty. It has not been measured for a split of days.

**A page cannot name its place by an update's number.** Subjects expire between updates, and on an idle site no packet would ever bring the time. So pages count packets, and the post makes an empty packet when a subject is due.
Expiry goes by each packet's own time. With the highest time so far, one post whose clock was a year ahead would have expired everything for a year.

## What the first runs showed

- Under 300 full packets a second on a link of 400, the simulated tablet was whole in 4 s and not exact after 70. It kept taking each new page, which moved the place that it had to read up to. Taking none while
  it read towards that place at half the stream's rate or more gave 34 s. [That rule has since been mended](nearest-the-present-first.md).
- 200,000 subjects took a tablet from 33 MB to 174. The shared reader kept dozens of pages expanded: without that, 149. Go's collector allows as much garbage as live data, though the table has hardly any pointers. With the table
  left out of that allowance, 102. A program that embeds a node keeps its own collector's setting.
- Flat out on cuts of 40 and 300, with 2,000 subjects of 1 KB, pages took the share from 0.996 to 0.975 and 0.964.

A reader of the state waits in a gap as any reader does, so without `--min-rate` the post slows for it. A publisher of 300 packets a second was told twice to retry while such a tablet joined on a link of 400.

## Memory

With 200,000 GeoJSON points published flat out, the post peaked at 134 to 141 MB. Of 81 MB that were live, the entries took 38, their tree 6, and the encoders' indexes 13. The program's own pages add 24 MB.

| change | what it gained | the post's peak after 3 million updates |
| --- | --- | --- |
| The encoder follows its chains only 256 KB back | 11 MB | |
| An entry is kept as its differences from a model of its kind | 19 MB | 97 to 103 MB, in four runs |
| Each difference takes two bytes less, and the number is not kept twice | 14 of an entry's 79 bytes | 92 to 95 MB in four runs, and [more in two](bugs/post-passes-100-mb.md) |

A change to the table then took 1.3 to 3.5 times as long, in three pairs of runs on an overloaded machine. Random values save only the fields before them.
Compressed leaves were not built, since each change would expand and compress a whole leaf. A shorter header alone was reckoned to save 9 MB, which is too little.

## Bridges

A bridge cannot refuse, and cannot know whether the table is full until the post says so. So the post itself drops the label, and a retry counts as the same update if only one of the two has a label.
That rule also lets a bridge or a followed log go on across the upgrade.

## Edge cases

- Expiry goes by the post's clock. A spare that takes over goes on from the post's time, to within a few seconds. If its clock was wrong and it has heard no post since it started, it may be behind by that error, so it lengthens the expiry of what it takes by as much. One that you promote turns to its own clock when you set that, or restart it. On a tablet that is cut off the state stays as it was, with nothing expiring, so show each value's `time` if its age matters.
- A node that has just started looks for the post for up to 10 s. One that is cut off, or whose post is down, first fetches what it can from the nodes in its reach. If it still lacks updates that it knows of, its state is partial.

| Limit | Past it |
| --- | --- |
| The state is at most 64 MiB, counting each subject, its value and about 100 bytes | New subjects are refused. Existing ones may grow by 8 MiB more in all. |
