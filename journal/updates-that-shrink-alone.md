# Updates that shrink alone

**The problem.** A publisher's updates in a block were one compressed stream, and so were all the entries of a page. An update of 267 bytes took 46 if it repeated an earlier one.
So a listener who could get text into a bridge [could test guesses at a secret](bugs/lengths-show-what-one-publisher-repeats.md), with the default settings.

| option | verdict |
| --- | --- |
| Pad packets to a few sizes | Built and measured below. A guesser lengthens the guess until it lies at the edge of a step. |
| Keep the streams, and send the frames that the raw bytes would take | A full link would keep its capacity. But history, replays, mixtures and the governor would all have to count raw bytes, and any that did not would leak. Not built. |
| One stream for each update, across its packets | Large texts shrink a little more. It needs an encoder for each update under way, and readers that look back. Not built. |
| A fixed dictionary of JSON and CoT | It leaks nothing, and would win some back, for just the feeds that it was made from. Not built. |
| **Each piece alone** | Built. The encoder starts from nothing, so there is no state to leak through. |
| The same, with the streams deleted | Built first, and 150 lines shorter. But sites were planned by the old capacity, and need a way to keep it. So `--compress-together` keeps the streams, for updates and never for pages. |

Two quieter links between updates went from the default too. Short pieces were judged by how like earlier ones they were, and compression rested after four packets that grew. A piece is now tried, and stored if it does not shrink.

| feed | updates in a packet before | now |
| --- | --- | --- |
| gauges | 38 | 2.8 |
| positions | 38 | 2.5 |
| earthquakes | 21 | 2.3 |
| outlines | 18 | 5.8 |
| mixed | 20 | 2.9 |

The encoder takes 3 to 5 MB a second on a busy machine, so the post's limit on it is now 2 MiB a second, and no longer a count of packets. That limit is the one thing that updates still share. It goes by how many bytes were tried.

## What was tried first

A wrong guess held this up: that no fix was possible, because the third release promised 6 to 30 times as many updates. Second readers (models) showed that to be a price, and no proof.

| what was tried, on 5,000 readings of 95 bytes | packets |
| --- | --- |
| As it is | 12 |
| Each compressed only against itself, as under a publisher of its own. Lengths still show what repeats within an update. | 469 |
| Random bytes of that length, which is what any padding that hid everything must send | 464 |

**Padding to a few sizes was tried, and not kept.** It was to stay if it cost under 3%. [The patch](lost/padded-packets.patch) pads the records of part-filled, compressed packets, and has the measurement: five real feeds,
each for 60 s on a small simulated ring. No live frame is added, since a packet takes a frame anyway. But history brings several short packets in a frame, so it slows as they grow.

| records padded to | packets' bytes at 2 and 20 updates/s | at 200 | all bytes on the air, at 200 |
| --- | --- | --- | --- |
| 64, 128, 256, 512 or 1,024 | +14 to 26% | +6.5 to 11% | +3.9 to 5.5% |
| A multiple of 256 | +88 to 134% | +4.6 to 10% | +2.8 to 4.1% |
| A multiple of 64 | +13 to 23% | +1.0 to 2.2% | up to 1.3% |
| A multiple of 16 | +3.6 to 5.2% | +0.3 to 0.5% | up to 0.3% |

At 2 updates a second the air is mostly heartbeats, and grew by 3% at most. At 20 it moved by anything from −17 to +30%, which was not traced. Only the finest steps are cheap, and they hide least. No steps stop a guesser,
who can lengthen a guess until it lies at the edge of one. The format has a flag for padding, so a later choice needs no new version.
