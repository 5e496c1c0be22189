# History travels behind the stream, by a courier of its own

[A later entry](one-way-for-history.md) keeps this search, makes it carry stranded branches too, and cures what is left below.

## The problem

Everything went by one prefix: the scheduler fetched from the first missing packet, witnesses vouched up to it, and readers got
what lay below it. So one flipped bit at packet 100 of 52,000 stopped a tablet's live stream for good if its neighbours had trimmed that
packet, and at the post it stopped the site. The same prefix left a late tablet behind trimmed neighbours with nothing, and one with a
day's backlog with nothing current for hours.

## The shape

The log has a *live run*, which the scheduler extends and witnesses vouch for, and any gaps behind it. A courier fetches those as plain
blocks, in the frames that the stream leaves free. The run's start moves only within what is already marked, so a receipt that starts
there hides no loss, and receipts needed no new field.

I did not put history into the scheduler. It would have needed a window for each gap, and relays that code blocks which they do not keep.
Mixtures pay where far-apart links cannot agree on who sends what. Here one receiver names every block, so there is nothing to agree on.

## Finding a holder

| option | why not, or why |
| --- | --- |
| Ask towards the post | `eventual` holds with the post down, and the post may be the one with the hole |
| Every node advertises its distance to each stretch | Thousands of stretches after a day, told all the time, and it counts to infinity when a holder dies |
| Try one neighbour after another, and back up on refusal | Long paths, and half a minute to fail on 800 nodes |
| Flood, and give up after a timeout | No timeout suits both a triangle and a long line, and a wrong "nobody has it" ends a reader |
| **Flood with an echo** | Stops at holders, and the origin knows when all have spoken |

A lost block is lacked by every late tablet, so a search is named by its packet and all share it. A minute of looking for one takes under
100 messages on a line of four. A reader is told only after two searches 6 s apart, since the first often runs before any link is up.

## Paths

`go test ./internal/lab/sim -run WideSites -history-sites 8` brings a tablet to a site of 40 in which all others keep two segments.
The deadline needs half of the max-flow.

| version | result |
| --- | --- |
| Fewest hops, with a way of its own for each neighbour | 5 of 8 sites late. The ways merged on their narrowest link: 89 packets/s on `bridges`, 87 on `levee` |
| Cost is the square of a link's wait, and the node searches again while it fetches | 359 and 279 packets/s there. 7 of 8 in time |
| The courier also takes over where a third of the links lead to shed neighbours | The eighth, whose tablet hears the post itself, went from 30% of its max-flow to 91% |

On three separate paths of unequal length the first two gave 61% and 92% of the max-flow. Each search makes a tree, which has no loops, and later
ones see the queues that earlier ones built. I chose that over routing each order by live queue lengths, which needs loop repair and
messages from idle nodes.

## Wrong guesses

- **The first simulated figure was 6,000 packets/s on 400 packets/s links.** Stand-in packets are short, and several shared a frame. Parcels are now padded.
- **I thought a jump could be final.** Under a flat-out publisher the courier gets one frame in a hundred, and a campaign seed left a reader still for 90 s.
  A gap now goes back to the scheduler, which the post slows for, if a reader waits in it, none is live, and a neighbour offers it. Giving the courier
  a fixed share would have slowed the whole site for any tablet that reads old history.
- **A mend is news to the scheduler.** It kept its copy of the block with the hole in it, and a neighbour waited there for good, on four seeds of a few hundred.
- **Falling costs do not rule out loops.** Two nodes in different rounds of one search passed an order back and forth, in 1 of 500 random runs. An order now carries its cost.
- **An origin often gets its packet before its search ends.** It then took itself for a holder and ignored the answers, which left two of four links idle.
- **One tablet cannot go live alone.** Behind others that were away too, it has nobody to get the stream from. It now takes them along.
- **I thought that whatever lay beyond a gap could be shed and fetched again.** The courier fetches only what is marked. A witness with a quota shed packets that the post was waiting for it to vouch for, and the site stopped
  for good after a 5 s pause of the other witness. The campaign had shown it with segments of 128 packets, and I took that for an unreal size and raised it. An independent check reproduced it on real processes. Nothing beyond the mark is shed now.

## What is left

Where no neighbour offers a gap and the stream fills every link, the gap closes at one frame in a hundred. The cure is for the governor to count it as a backlog,
which needs the courier's gains in its measure of intake. The campaign meets this on about one seed in 2,000, with quotas of a few small segments (603171, 603525), and on
4 in 150 of those that draw quotas. With segments of 128 packets it is commoner (seed 171). One frame in 25, or in 12, cured only one or two of nine such seeds, so the share is not the lever.
A tablet that lies about a path can delay history, though never falsify it.
