# Shedding on what disks say they hold

This replaces the plan in [shedding-different-parts.md](shedding-different-parts.md).

## The problem

Each member said how much *room* it had, and all worked out the same three keepers for each segment. Nobody ever said what it *held*. Two losses followed, on real processes:

- A spare and a roomy tablet were out of reach. They stayed in the plan for 128 segments, so the small tablets shed what was planned for them.
  Losing the post's disk then lost 49,152 updates, and `scarce_packets` had been 0.
- The post's disk and one witness were lost. Another file filled the last holder's disk for 5 s, and it deleted the only copy of 16,384 updates.

The audit's `keepers-out-of-reach` and `last-copy` fail at the release that had that plan, and pass now.

## Options

| option | outcome |
| --- | --- |
| Keep the plan, and drop silent members sooner | Not built. It still counts copies that were never made, and does nothing for the second loss. |
| Stamp each member's word with the stream's length | Not built. The stream stands still when the post dies, so a dead post's word stays recent for ever. |
| Everyone repeats its holdings on a timer | Not built. A timer short enough for a post that died 2 s ago costs a large site over a tenth of each link. |
| **The tablet that must shed calls the roll** | Chosen. A word is recent if it answers a question asked after the need arose, which takes no clock. |

## What each part gains

These are from the tests of `keep`, with one part taken out at a time. Balance is 40 drawn sites of 2 to 6 tablets, grown until they are over
full, and judged at up to four sizes each. Safety is 200 runs in which the post dies and four tablets' room then wavers, with messages up to 0.7 s late.

| variant | result |
| --- | --- |
| All of it | 3,240 segments shed and 25 fetched again. Never fewer copies than the disks allow. No loss in 200 runs. |
| Each tablet sheds what has most copies, without working out the others' moves | 670 fetched again, since all shed the same one |
| Nobody fetches | Fewer copies than the disks allow at 12 of the sizes judged |
| Any recent word will do, with no order among members | A segment is lost in 170 of 200 runs |
| Any word will do, however old | Lost in 200 of 200 |
| Most copies first, with no cap at six | Among 21 disks, the segment three before the newest has 3 copies, and not 18 or more. A tablet back from a short absence would find it at no neighbour. |

The fourth row is the one that is easy to miss. Two tablets ask at once, each hears that the other has the segment, and both shed. I first
meant a tablet to withdraw a segment from its answer before asking. That takes two rounds for every segment, because the choice depends on the
answers. A fixed order by member number takes one, but a small tablet with a low number could then never shed on a roomy one's word. Ordering by round and
then by room does both, as long as each member answers once in a round.

## Members that have just gone

At first a tablet waited 1 s for answers, while a silent member went on counting for 5 s. So the first shedding after a spare left still counted it, and the
repair came later. With the post's disk wiped the moment that publishing ended, one run in four of `keepers-out-of-reach` had a segment on no disk in reach. The wait now outlasts the count, and
costs nothing when everyone answers. In a large site the count lasts longer than the wait, and the fetch that follows is the cure.

## A large site

`TestTheRollCallOfALargeSiteStaysSmall` lays full tablets in a strip that news crosses in 4 s, and has each shed every 40 s at a time of its own. With `-tablets 80`,
`800` and `10000`, the busiest link carries 3.2, 4.9 and 5.3 messages a second. The count levels off because all who ask at about the same time share a round.

That test showed a false alarm. A tablet stopped storing after a fixed 3 s without leave to shed, so far tablets did so for every segment, with the
post's answer still on its way. It now waits as long as a silent member goes on counting: 3 to 4 s in a small site, and 85 s in a large one.

## One other copy, not two

A tablet sheds when *one* other disk has the segment. Insisting on two would stop a site of small tablets: they would all stop storing, and the post would have no
witnesses. The plan gives three copies where there is room, then two, and `scarce_packets` says when it cannot.

## Size of an answer

A bitmap of segments is 600 bytes for 72 hours, but cannot say that one block is missing, and it outgrows a message even for the post. A post with a hole
would then never count as holding that segment, and a tablet with the same hole could never shed it. Run lengths handle both. They take a few bytes for the
post. The worst pattern at 72 hours overflows a message, and takes 659 bytes once Huffman-coded. Doing that for every answer made the tests twenty times slower, so short ones go plain.

## What it costs

The old list was 177 lines, and this is about 550. A member that changes its battery now stops counting after seconds, where it used to have two hours. That
moves only the segments which fall below three copies, in frames that the stream leaves free.
