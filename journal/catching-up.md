# Catching up

## The problem

A backlog of up to 45 s of a tablet's max-flow must be gone 60 s after the site settles, and the post may slow for it. For a longer one the post
must keep 85% of the cut. A node knows neither its max-flow nor when the site settled, and a wrong guess either way breaks a promise.

The campaign showed this on 2 seeds in 10,000, which made it look rare. Its faults last under 30 s, so it seldom makes a long backlog. I wrote a sweep that does
(`TestDrawnReturns`): it rehearses each absence to find when the backlog reaches a drawn size, from 5 to 120 s, with a quarter or more just under the line.
The first rule failed one run in nine.

## The first rule

A laggard asks for a ceiling, not a slower controller, because the promise has a deadline. The ceiling was its intake less the backlog over the time
left, out of 48 s. A longer backlog got 9%. With 7%, a tablet on 40 packets/s gained less than a block in 20 s, and its backlog did not shrink in every window.

It restarted its deadline when one of its own links joined, and measured its intake for 2 s before it asked for anything.

## What was wrong

| what happened | cause | change |
| --- | --- | --- |
| Campaign seed 1414, and most of the sweep's failures | The post ran at up to 800 packets/s for the 4 s that a tablet needed to link and measure. A short backlog had become a long one before it was first looked at. | The backlog that counts is the one at the change. A tablet with no time to spare asks after 0.15 s. |
| Seed 2664 | The deadline restarted half way. I first blamed the running count of what the tablet lacked; it was off by only 47. | Links that join do not restart it. The count comes from the log. |
| The post slowed in the judged time | The same, and a link chooser that dropped a live link 30 s after a pause | As above; the chooser was fixed too |
| A fault elsewhere made a long backlog short | The tablet never heard of it | Any changed scan is told to the whole mesh. |
| Three tablets in series fetched no history for 30 s | One relayed the live stream for its own supplier | It relays only what another neighbour could supply, and stops after a second with nothing to offer. |
| A region of 13 got 11% of the cut for over a minute | Each one's live lane starved when another's closed, and reopened it | A lane says that it is starved only while a neighbour that it serves does. |
| Far tablets pulled the pace to 5 as a long strip started | Their intake was their supplier's, not their links' | A tablet level with one nearer the post asks for nothing. |
| The post braked as a tablet became current | 1.3 s of an intake of 400 is 14 s of a pace of 36 | Current is measured by the pace. |

## Knowing when the site settled

| sign | verdict |
| --- | --- |
| One of the tablet's own links joins | The first rule. It misses faults elsewhere, and takes a choice of links for a fault. |
| Any link joins or is lost, anywhere | Not built. Nodes go on choosing links in a calm site, so a large one would never settle. |
| Any node's scan differs from its last | Chosen. It sees crashes, moves, partitions and large changes of rate within a second, and no choice of links. |

The time travels as one of the post's stamps, and the newest wins. An age in seconds would grow younger by each hop's delay as it circled. The head at
that stamp goes with it. Together they cost one byte a frame, and one or two more for a minute after a change.

A radio whose signal flickers would keep the site unsettled. The end of a long catch-up would then slow the post for longer than it need. I had no such radio to try.

## The steps

Failures in the sweep, and the post's slowest 10 s as a share of what was due, as the median over backlogs of 45 to 60 s. Those are past the line, so they should cost
the others little. The generator grew, and the governor was replaced, along the way, so only rows with the same seeds compare.

| rule | seeds | failures | slowest, 45 to 60 s |
| --- | --- | --- | --- |
| The first | 0 to 299 | 36 | 0.87 |
| Time from the last change, an early first look and the relay's fix; short if it can still be cleared | 0 to 399 | 10 | 0.37 |
| Short by the backlog at the change | 0 to 399 | 11 | 0.88 |
| And a ceiling may go under 5 packets/s | 1,000 to 1,499 | 0 | 0.89 |
| And following a leader | 2,000 to 2,399 | 4 | 0.88 |
| And a long backlog caps the pace at its first look; the new governor | 2,000 to 2,399 | 2 | 0.85 |
| The first, again | 100,000 to 100,399 | 46 | 0.85 |
| The product, with the hold | 100,000 to 100,399 | 1 | 0.86 |

"Short if it can still be cleared" needs no head on the wire, and covers some changes that no scan sees. But it nearly halts the post for backlogs of up to 56 s
that nobody promised to clear, so it lost.

The least pace of 5 packets/s looked harmless. Over a minute it is 7 s of a 40 packets/s link, and eleven runs missed by 0.3 to 5 s. Halving the first look, from 0.3 s,
still left 8 of 13 hard cases failing. With the lower floor none did.

## The hold

A returning tablet can speak only after a scan, a dial and a handshake: over 2 s on a slow, lossy link. At ten times its rate, that adds 20 s to a backlog with 14 s to
spare, and no rule at the tablet can undo it. So the post must not be going that fast. Until an absent tablet's backlog passes the line, the capacity stays within three times
what it was. For a faster tablet that left at the same time, it stays under an eighth of the packets since the change, less 100. The regression test at the line missed by 6.5 s
without the hold, and passes with it.

I did not build a plain limit on the rate of climb. To be as safe it would need about 50 s to go from 40 to 1,200, and would apply when nobody had left.

## The cost to the others

I hoped to spare them most of it, and that cannot be done. A tablet that needs 45 s of its max-flow leaves 15 s of it for the minute's new updates, however they are spread.
What could be gained was to spread them over 56.5 s instead of 48, and to stop paying for backlogs past the line. The table has the post's slowest 10 s on the last 400 seeds,
at the tenth percentile. The first rule's figures include the runs in which it gave up, and so did not slow.

| backlog, in seconds of max-flow | under 20 | 20 to 40 | 40 to 45 | 45 to 60 | over 60 |
| --- | --- | --- | --- | --- | --- |
| The first rule | 0.63 | 0.14 | 0.05 | 0.14 | 0.22 |
| The product | 0.64 | 0.37 | 0.07 | 0.05 | 0.84 |

The fourth column is worse, because a backlog of up to about 48 s is now cleared for safety where it used to be given up.

The long share is 6% plus 1.5 packets/s. That keeps a block in 20 s on the slowest link, and leaves the others 3 points more on a fast one.

## A laggard that is part of the cut

On 36 nodes flat out, with 3 to 10 away for 45 to 80 s, 4 of 36 runs failed. The cut counts a laggard's links for the others, and also asks 85% of it for the laggard's history.
I tried three rules for when it relays for a neighbour that is slow but not starved.

| it relays | failures | pace 30 s after a bridge returns, with a bypass of 40 and a load of 300 |
| --- | --- | --- |
| When the neighbour lags by 1.5 s (kept) | 4 | 260 |
| And only if the pace is under 70% of its own intake | the same 4 | 260 |
| Never | the same 4 | 46 |

In two of them the other rules only moved the miss from the laggard to the others. One was the ring above, and is fixed. In the last, a tablet with two links won two more
58 s after its return, which doubled its max-flow and made its backlog short after the fact. The link chooser presses for links only while a backlog drains slowly.

## What is left

- Campaign seed 202703 is the one catch-up failure in 20,000 fresh seeds. The post had taken in about 20 s of the tablet's max-flow that it could not yet accept. The checker
  counted 43 s of backlog, and the tablet had over 60 to fetch. Only the post can prevent that, by taking in less while its witnesses are behind.
- A wiped tablet must refill from the start, while the checker counts only what its reader lacks. Fetching from the reader's cursor first would need a third frontier.
  That is the one failure in the last 400 seeds.
- The audit's `long-branch` is not a catch-up fault. In both misses that I traced, a recovered update of 1 MiB, 4.2 s of the cut, was published again at about 60 s.
  It is accepted all at once, so it shows as a backlog, or as a window with too little in it.
- `churn-bridges` gave 0.921 part way through these changes, against 0.936 before them, on one seed. The two traces part early and I found no cause in catch-up.
