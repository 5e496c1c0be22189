# Splitting the ledger by job

## The problem

The ledger was one type with about 250 methods in 38 files, and any of them could touch any field. Intake read the poll, the press answered
offers, and a node's role was whichever of two pointers happened to be set.

## Options

| Option | Outcome |
| --- | --- |
| Prefix the files only | Not built. It reads better, and nothing keeps it true. |
| A type for each job, each embedding the one below | Built first, and **replaced**. The compiler refused a reach upwards, but every layer could still reach all below it. The ledger stayed one object of 230 methods, and a test of the waiting room needed a mesh of three nodes. |
| A package for each job | Chosen: `election`, `offers`, `press` and `quorum`, with the search of the log in `repeat`. |
| The replica as a package too | Not built. It is the one embedding left. Its 90 methods are most of what the scheduler and the readers call, so each would be exported or passed on. |

I first rejected packages, since the jobs share the log, the term, the mark and the facts, and nearly every field would be exported. That was wrong. A part takes the
log and the keys as they are, and asks its node for the rest:

| part | asks for | its own tests cover, in under 0.1 s |
| --- | --- | --- |
| `offers.Desk` | 5 calls of its node, and 4 of the index | 85% of its statements |
| `press.Press` | 2 of the desk, and 5 of the post | 86% |
| `quorum.Tally` and `Witness` | 1 and 7 | 86% |
| `election.Election` | 15 | 71% |

The election's interface is wide because a poll really does touch the log, the facts, the index and the links.

## How I knew that nothing had changed

I hashed `accepted.csv`, `prefixes.csv` and `links.csv` of 250 campaign seeds before and after. 245 were the same. The other five differed only because calls that overtake their ballot are
now heard in the order of ports, and not of joining: with the old order put back, all five matched too.

## What it cost

The post's side grew from 4,504 lines to 4,979. The aim was to lose 700, so that is a miss. Interfaces, package headers and the methods that join them took 472 lines, and
[cures](beside-a-hole.md#a-key-that-leaves-no-trace) and other fixes about as many as could be deleted. These went, about 130 lines in all:

| what | why it was not needed |
| --- | --- |
| The timer between marks, and three kinds of batch | Witnesses sync only for rounds, so receipts are already few. Without it there are 1% more marks at 240 updates a second, and 8% more at 1,900. On four sites of 48 tablets, over 90 s, the share moved by 0 to +0.02 and frames per delivery by under 1%. |
| The index's merge with a cursor for each source | Keys are hashes, so a step can be a range of keys, read by the same search as a look-up. With 4 million keys the bytes written are the same, and the heap is 6 MB in place of 14. |
| The index's state of being read again | A hole that was never read now has one rule, however it came about. |
| Sixteen methods that only passed a call on | Callers reach the keys, the election and the witness themselves. |

These looked spare, and stay. I reasoned about them and did not measure:

| what | why it stays |
| --- | --- |
| Keeping a call that overtakes its ballot | On a new link the call always does, since facts follow the greeting. Each restart of a post would wait a second for the next call. |
| Two kinds of receipt | Signing all would add 64 bytes to each, on the post's own links. |
| Sorted tables for the index | A hash file would rewrite a page for each keyed update, and one torn page would cost a reading of the whole log. |
| The post's save of its index every 2 s | At a spare's 20 s, a key could be forgotten after a power cut and a hole together. |

## What the split found

The post counted a relayed receipt as one hop further away than its witness was. A post with one neighbour therefore forgot its second witness at the first review, refused updates for 0.3 s, and then kept a
circle one hop wider than it needed. No mesh test showed that, since the wider circle hid it. It came out when the tally began to forget far receipts at every review.

`Check` states what holds in each part and across them, and reads no disk, because a read can discover damage and so change the run that is being checked. It has not yet caught a bug that the checker missed.
