# One way for history, and a gap as a backlog

Later entries replace its [orders](a-window-for-each-lane.md), and [the run that goes back](pressing-for-a-gap.md).

## The problem

A tablet that went to the live stream left its gap to a fetcher that got spare frames, and the post did not know of it. So a tablet that
came back after 27 s to a full cut of 300, with a bridge running, gave its in-order reader 0 to 5 updates a second. It gave 310 without the
bridge. Five more faults had the same root, which was that no part of the node owned the question "what does a reader here lack?":

- Two searches that found nobody made a `hole`, even on a tablet that was only cut off.
- A small tablet guessed where its readers were, so as not to shed ahead of them, and a reader that paused for 2 s was forgotten.
- What it had shed, it refused to fetch, though the post next door held it.
- On a read-only card the log did not want the gap, so nobody fetched it and nobody said so.
- A gap filled from its oldest end, so a late map showed the oldest picture first.

There were also two protocols that searched and fetched, one for history and one for stranded branches, and neither had a test of its own.

All figures below are from the simulator, with `go test ./internal/lab/sim -v -run 'IsABacklog|NewestFirst|Crew|History|Latest|Branch'`.

## One protocol

The two had stayed apart because a branch's holders must speak first, and its relays are in another history. Neither needs a second way to
carry packets. Naming a packet by term and number lets any node relay it. Speaking first is only a flood of claims.

| | before | after |
| --- | --- | --- |
| A branch over three bridges of 100 packets/s | 297 packets/s | 300 |
| History over three paths, as a share of the max-flow | 92% | 97% |
| Kinds of message | 10 | 8 |
| Lines that tell the post of a branch and route its packets | 415 | 200 |

A flooded claim outlives its holder, which the old downhill ones did not. So the post starts a new round of claims when a search finds
nobody. I also tried carrying claims across terms, so that a restarted post would still count a branch whose holder is away. Two tests of
rescues then never ended, and one tablet's false claim would have lasted for good. I took it out.

The two simulated tests of long branches turned out to make no branch at all. Their spare lacked a few marked packets at the partition, and
so rightly waited for them until the heal. They now assert that it fetched the branch.

## Shed history goes past the log

| option | outcome |
| --- | --- |
| Fetch it into the log, and shed it again behind the reader | This is what a late tablet did. It needs to know where every reader is, and cannot work on a read-only card. |
| A cache in memory | Chosen. Shedding no longer knows about readers, and four faults went with one change. |

A reader in the middle of a long gap names an update, and nobody in reach need know its packet. I did not add a message to ask a holder.
Guessing in proportion and fetching that block needs no new trust, and is right first time when updates are of one size. After three guesses
every other one halves the gap, which bounds the worst case.

On segments of 256 packets a tablet shed live packets a moment before its reader got to them, and had to fetch them again. Packets that are
shed just ahead of a waiting reader now go to the cache.

## Who gets a full link

A link of 300 cannot bring both a stream of 300 and a gap at 85% of that. Slowing the post to half would serve both readers, and break the
promise to every other tablet. So one reader must wait. After 120 s away:

| option | the reader in order | the reader from `latest` |
| --- | --- | --- |
| Live always first (`lost/live-always-first.patch`) | 22 a second, which breaks `rate` | Live throughout |
| **Live first for 48 s, then the gap if it was long** | 294 a second | Stands still while the links are that full |

The tablet is current at the same moment either way. I chose the second because `rate` is promised and liveness is not. It is the choice that
I am least sure of, since a map that stands still is worse for a crew than a slow archive. It is kept as narrow as I could: a short backlog, a
reader that goes back in steps, and a reader of what the tablet has shed never displace a live reader.

Priority could not go on the link. History that overtook the stream on a relay's link would starve that relay and all behind it. The tablet
instead stops asking for the stream, which frees only its own links. That helps only if they are the narrow place. If the narrow place is
further up, the stream crosses it anyway for the neighbour, and would cross it a second time later. So a search also reports how wide the
way is.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Less urgent wants stay off a link that an urgent one needs | The reader got 150 of the 296 fetched a second | 296 |
| A gap that fills from its end does not restart the scheduler at each block | 13,000 updates of history in 90 s | 17,000, of 18,000 possible |
| One window for all the lanes on a link | 15 to 30 blocks queued, and 648 a second on a ring | 722 |
| A relay meets an order from what it has gained since | 18 a second behind two tablets that were catching up too | 24 |
| A relay keeps what it passes on, if it lacks it | Not measured alone | Four tablets behind one link take 62 s for 60 s of it |

Where one of two equal links leads to a neighbour that has the gap, the scheduler uses that one and the fetcher the other:

| how they share the work | updates a second, of 300 |
| --- | --- |
| Both start at the oldest block | 162 |
| The fetcher keeps 3 s ahead | 250 to 267. The scheduler leaps over what was fetched, and lands on blocks that are on order. |
| Alternate blocks, in proportion to the links | 275 to 294 |
| The same, leaving the first 4 s to the scheduler | 291 to 294 |

One rule went. A tablet used to take its neighbours to the live stream with it, by a count that fell at each hop. The scheduler's second
window does that already: behind two others that were away, a reader is live after 2.1 s without the rule, and was after 2.3 s with it.

## Wrong guesses

- **I thought that a gap was nearly done when it was small.** The governor let go at a second's worth. But a reader gets nothing until the
  last block is in, and on a full link that block comes at one frame in a hundred. The post must slow until the count is zero.
- **I counted a gap twice** for the instant in which the live run went back. The governor took that for a long backlog, and did not clear it.
- **I let readers go as far as the last packet held.** On a disk whose reads were failing, that walked backwards through the log and gave up
  on every packet. Only a fetched block moves the end now.
- **I trusted the link meter for what a tablet can take in.** Behind a link that drops frames and queues none, it read 42,000 a second on a
  link of 300. Whether a backlog is long is now judged by what has really come.
- **Going back for every starved reader** cost more than it gained on links of 40 packets/s, where each move throws away seconds of
  half-decoded blocks. A gap that no neighbour offers must now be long.
- **I judged a backlog by what was left of it.** In seed 10372 one of 51 s had shrunk to 8 s when the post stopped slowing, and its reader then
  got 3 a second. A backlog now stays long until its reader is current.
- **One threshold served for going back and for staying there.** On real processes the measured rates waver, and a tablet left the gap and
  returned, which gave its reader 224 a second. With a margin for staying, three runs gave 313 to 329.

## Many readers at once

Each test so far had one reader. With several, four things went wrong.

| case | before | after |
| --- | --- | --- |
| Three readers of shed history on one tablet, 200 spare packets/s, 60 s | 10,880, 0 and 0 updates. The first reader's next blocks were always the most urgent. | 4,032, 3,280 and 3,512. One that has moved goes to the back. |
| A reader behind a link of 400, under a stream of 300, while a tablet beyond it fills a gap that nobody reads | 48 a second | 92. Background orders are held back. |
| 400 small tablets, each with a reader at its own place in shed history, for 60 s | 68 updates each on average, and none at 239 tablets | 871, and none at 40 |
| Four times as many searches at once as a node remembers, on five nodes | They never ended: two million messages a second on links with no limit | Over in 2 s |

Priority for readers could have gone in the sender's queue. That needs another urgency on every link. The node at the receiving end of a link
sees every order that will cross it, so it can do the same by not sending some. That also replaced a rule by which a node kept its own
lesser wants off such a link.

The searches went round because a node made room for a new one by forgetting the oldest, and then took the next word of that for a new search.
A hop count would end each, but only after many laps. A full node now stays out instead.

A relay also serves orders from its readers' cache, and fills that from what it passes on. I took that for the cure of seed 200859, which
has two small tablets in series behind a link of 40. It passed once, by luck. Its real cause is that the post restarts while five blocks are
on order. They still cross the link, under the old term's name, and are then thrown away. That costs 8 s, and the backlog clears 1 s late. A
cure needs a way to take back a message that is queued on a link.

On eight sites of 40 tablets that had all shed the history (`-run WideSites -history-sites 8`), a late tablet got 82% of its max-flow or
more before these changes, and met every deadline.

## A slow lane in front of a reader

On real processes, with every link at 300 packets/s, a reader of shed history got 211 to 304 a second while the tablet fetched 294. The
stream filled the shortest way, so a block ordered along it took 5 to 10 s. A slow block was ordered again only when a lane had nothing new
to bring, which in a long gap is never. The tablet then took its run for stuck, went to the live stream, and came back 3 s later.

| in the simulator, on four such loads | the reader's worst 20 s, in updates a second |
| --- | --- |
| Before | 182 to 284 |
| A run that has gone back stays while a lane leads to its next packet | 249 to 284 |
| Also, order again a block that one 1.5 s younger has passed | 265 to 275 |
| The same at 0.5 s | 272 to 297 |

I also tried closing the slow lane. That left one lane, at times the slow one, and the post fell to 223 a second on real processes.

The rule has a price on wide sites with no stream, where a block that is ordered twice takes room from others. A late tablet there gets 73%
of its max-flow or more, and got 76% or more; three of the eight sites fell from about 97% to 78%. `lost/order-again-only-on-wide-ways.patch`
waits 3 s unless the way has room to spare. It gave 259 to 281 in the table above, and kept `rate` in two of four real runs, against four of five.
Always waiting 3 s gave 85% and 92% on two of those wide sites. At first I kept the short wait, since the deadline there needs only half of the max-flow.

### Dividing the order

The short wait still missed `rate` in 7 of 20 real runs, with the post at 218 to 252. That site has 290 packets a second to spare for history, 260 on one link and 30 on
another, and needs 276. A block on the slow link takes 2 s. Ordering it again throws that link's work away, and waiting for it makes the reader lumpy. So the relay now
divides each order between its links to holders.

| on real processes, 7 or 8 runs each | kept `rate` | the post |
| --- | --- | --- |
| Order again after 1.5 s | 6 of 7 | 253 to 271 |
| After 0.5 s, but only the first block | 5 of 7 | 223 to 270 |
| That, with two more orders open | 4 of 7 | 197 to 272 |
| Divide, and order again after 0.5 s | 8 of 8, one by a hair | 258 to 271 |
| **Divide, and order again after 1.5 s** | 8 of 8 | 259 to 274 |

In the simulator, 4 of 64 windows had the reader slower than the post before, and none does now.

## Orders that cannot be taken back

Seed 5001800 looked like a reader that was stuck for good. It was a queue of 130 s on a link of 40, which the scheduler kept full. Two things fed it.
Each search opened a lane, and each new lane was allowed one order however full its link was. And a relay that had gone back passed on its neighbour's orders,
then served them from what its own scheduler brought, and left each one's 64 packets queued upstream.

| change | the reader moves again after | also cures |
| --- | --- | --- |
| None | Over 100 s | |
| At most three orders beyond a link's room | 62 s | 301572 and 7752162 |
| And a relay holds back orders for what its scheduler is bringing | 40 s | |

The seed now keeps `eventual`. It still misses `rate`, because ten blocks that were ordered before the relay went back cross the link for nothing.

At first the three were counted from the link's present room. But the room shrinks when a lane stalls further off, so that lane's own orders used up all three, and
no other lane got one until they timed out. With two holders behind one relay, a fetch of 26 s took 85 s. Now only orders that were placed on a full link count,
and it takes 29 to 32 s, as it does with no limit.

Seed 5006814 passed with this change alone, and fails again with the one above, so its trial is not kept. Its reader lacks only 181 packets. But a node that goes back
reports a change of the site, the brake is put off by that, and the gap is filled about 20 s late.

The fetcher's own random test found one more fault at seed 280 of 300. Two orders for a block each brought a part and were then refused. The node had every
packet, so it ordered no more, and no order was filled, so it never looked at them. What is left by a dead order is now handed over. 4,000 seeds pass.

## What is left

The code grew. The fetcher, the backlog and the reading of updates are about 650 lines longer than what they replaced, because the cache,
the search for a reader's place and the waiting readers are new. A tablet whose gap lies beyond a cut that the stream fills still gives its
reader only what the post leaves, which for a long backlog is 7%. No schedule could do better without slowing everybody else.
