# The reader nearest the present goes first

## The problem

A tablet's readers share its links. Orders and the live stream had their place, but the state did not. Beside a reader of history it was never exact, and even a tiny one could take 25 s.
A reader with a current cursor waited for all the history before it. And the map and `cot-out` did not use the state at all.

## The rule

Orders, then pages, then the live stream, then the rest of the state, then history. Whoever has least to go is served first, which costs the others least.
Who gives way is fetched in the background, not stopped, since pages come in round trips that would leave the link idle.

There is one exception, for the promise of `rate`: after 48 s a long history may hold up the rest. So [K30](bugs/K30.md) stays, and so does [its margin](bugs/burst-at-twice-the-stream-clears-slowly.md).
The reader of the state has lost that right, or a map's own watch could have frozen it.

These are the seconds until a simulated tablet's state is exact, in one run each. There are 400 subjects of 1 KB, and each column adds to the last.

| tablet | before | history gives way, and the goal stays put | the rest of this page |
| --- | --- | --- | --- |
| New, on 400 under 300 | 21 | 20 | 20 |
| The same, beside a reader of history | over 100 | 21 | 21 |
| Returning, on 400 under 300 | 53 | 44 | 20 |
| Returning in a lull, on 100 | 21 | 11 | 11 |
| New as a burst ends, on 100, beside such a reader | 34 | 17 | 17 |
| 500 tiny subjects on an idle site, on 100 | 11 | 11 | 2.3 |

The first guess was that history took the link. It did for the pages, but the tablet then lost to itself. It judged its progress just after each search, when there had been none, and so took newer pages for ever.
It now goes by the rates. The returning tablet took new pages a second before it would have been exact, until its goal became the mark at which it had searched.

## A small state

Sweeps for tables of one page were enough in the simulator. On real nodes, just after a burst of 10,000 packets a second, they gained nothing. Each row is one run, and adds to the last.

| change | exact, s |
| --- | --- |
| Sweeps in a lull, and more pages outside one | 36 |
| The post counts how far a page lags behind its own place, which was 2,400 to 3,600 packets | 32 |
| A tablet that is reading on looks for that sweep | 16, and over 25 |
| It stops searching once pages cover every subject, and does not leave the newest page to the scheduler. A lagging table no longer gets a page in every slot. | 5.2 |

## Two jumps

A new real tablet is behind 100 packets/s, and the log has 6,000 packets of one small update. These are three runs each.

| reader | before | now |
| --- | --- | --- |
| From the start. The tablet leaves short packets to the fetcher. | 63.1 to 63.3 s | 12.7 to 12.9 s |
| From update 5,990. The tablet goes there. | 63.1 to 63.5 s | 2.0 to 2.3 s |

In the simulator, short packets took 20 s in place of 56 on a line of eight. A grid of 25 gained nothing, at 54 s. It took 38 s when tablets jumped at once with no reader waiting, but such a gap might then never fill.

That showed with the second jump. When 25 emptied tablets were behind two links of 50, under a stream of 60, their readers were current in 12 s in place of 254. But their disks got under a packet a second.
The scheduler fills any link that is slower than the stream, so a longer window did not help. What was skipped now goes first whenever the tablet is current. Those disks refill at 17 a second, half as fast as before,
and the worst reader was 3.8 s late meanwhile. Gaps that a reader of the latest leaves do not get this, since 800 maps would take it from a shared channel. That was not tried.

## The map and `cot-out`

The plan was one watch and one reader of orders, and no history code. That gives up what the last release promises:

- An update with no subject is in no state, and nothing tells a reader that a gap has none.
- One MQTT topic may carry many features, and a silent unit stays on the map after its subject expires.

So both still read the history, with their code for gaps, forgotten removals and branches. The package that orders that reading, `backfill`, now runs the watch too. It adds only values that the picture has passed over, so branches need no new rule.

Behind 40 packets/s under a stream of 300, a new map had 15 of 20,000 features after a minute. It now has all in 21 s. On a link of 100 they were all right in 20 to 22 s, and in 10 to 17 s once the map's own history gave way to the state's reading on.
They stay faded until the history is read, since an update with no subject may have moved them.
