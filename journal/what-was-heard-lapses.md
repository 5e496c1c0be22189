# What was heard lapses

A receipt, a stamp and a report each say that something was so. Nodes took them to say that it still is. So an idle post accepted with one tablet, a replaced post
and its tablets were current, and a reader of the latest was placed by a guess. The rule now is that each fact about the present lapses unless it is renewed.

## How a post knows that it is still the post

| option | outcome |
| --- | --- |
| Go by its links | A witness behind a relay has no link to it, and a read-only tablet has one |
| Publish an empty packet each second | It proves the whole way to three disks, but writes to flash for ever on an idle site |
| Echo the pulse's stamp | The ledger never sees the pulse, and its own tests have none |
| A message of its own for echoes | Relays pass on the best two receipts and would pass on the first two echoes, which need not be the same tablets' |
| **A beat in the duty, echoed in the receipt** | Chosen. A relayed receipt still fits beside a packet, since it gives up half of the term's nonce |

| how beats travel | frames a second on an idle link |
| --- | --- |
| At once | 5.3, where the limit is 5 |
| **On heartbeats, and at once only when echoes are 2.5 s late** | Within that limit |

An echo counts for 5 s from its arrival, and not from its beat, since a loop of slow links may take longer than that. A post that has been frozen ignores echoes of its earlier beats.
The pulse carries the result in two spare bits, so no frame is longer.

## Where a reader of the latest starts

| option | outcome |
| --- | --- |
| Move the place whenever the mark leaps, as before | It skipped a photo on a linked tablet, and missed a backlog of 50 orders |
| The node's mark when the reader asks | Right only while the node hears a post |
| The mark once the node counts as current | That takes three stamps, and skips what is published meanwhile |
| The post's mark of a few seconds before | It gives a returning tablet's reader updates from before it asked |
| **The later of the node's mark at the asking, and the post's head at the first stamp after the break** | Chosen. It is fixed when a confirmed post has been heard three times |

A term's first stamps may come after its first updates. So those of its first 2 s say that nothing in the term is old.

## How it is checked

Every trial of the campaign holds each node's status against the simulator's knowledge each second, and has two readers that reconnect to random nodes.

| bug planted | seeds that fail |
| --- | --- |
| A post that takes itself for confirmed | 3 of 40 |
| A notice that names the old term | 2 of 120 |
| A reader that is placed out of touch | 5 of 120 |
| Receipts that never lapse | 0 of 120. It needs an idle site that loses a witness behind a relay, so only the ledger's own test shows it |

The check's first failure, seed 240, was its own fault. It looked at who was in reach once a second, and missed a post that was in reach for half of one. It now looks four times as often.
