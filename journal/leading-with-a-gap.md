# Leading with a gap

## The problem

A post opened its term only once it held all that its voters did. For [a wiped or promoted post](bugs/K38.md) on the third day that is hours with no order or SOS.

## The design

A post could already lead over a hole, and a holder could already come back to mend it. So the desk, the index and the table all know what a hole may hide. A gap is such a hole whose holder is there from the start, and none of them has a new rule.

1. After 3 s a candidate knows its intake. If what it lacks would take over 5 s, it has the last accepted block that any voter holds fetched. Only when that has come does its live run move there.
2. It opens its term once it has all from there on, and the start of any update that is yet to be accepted.
3. It fetches the pages of its table first, then what its readers wait for, and the rest from the newest end.
4. It accepts a retry only once the packets in which it found that are synced.
5. Unless it was promoted, it calls none of the gap lost until every tablet has said that it lacks those packets.
6. It vouches for a revoked post's packets as they come, each time that a quarter of them are new.

| | before | after |
| --- | --- | --- |
| A wiped post with 8,000 updates behind two links of 60, on real processes: first acceptance | About 66 s, the time of the fetch | 3.5 s |
| Campaign seed 288230376159812712 | Breaks `eventual` | Keeps every promise |
| Trial 7742949, whose publisher retries into the gap: seeds of 20 that fail | 3 | 4 |

## What failed

- **An index that reads only what is synced.** A first attempt kept `durable` that way, and gave a wrong exact state in kept trial 8100223. For a moment the log had the whole gap and the index did not. The post then let a forgotten retry of a report through as new. An idle post was also slow to index a mended hole, which may have had a part in it.
  The index now reads all that the log holds, and only the answer waits for the sync.
- **Moving the live run at once.** Where the last block could not be had, nothing else came either. A promoted post then gave up after 10 s, and opened its term on 38 of 410 accepted packets. An existing test showed it.
- **Taking the role back with a gap.** A post that was frozen for 66 s under full load had it back after 40 s, and not 1,277. But keyed updates that its stand-in would have taken then wait for 100 s. So [that bug](bugs/hand-back-waits-for-a-long-backlog.md) stays open, and a post leads with a gap only where there is no other.
- **Going by the mark.** A mark can name packets that nobody on this side has, with the same result. That was found by reading.
- **Refusing a gap in a revoked post's packets.** The guard saw only earlier terms, and so missed the usual case. The only harm in such a gap was a voucher every 2 s, which rule 6 ends.

## What it costs

In trial 7742949 the refill ends about 6 s later, since the fetcher drops its unfinished blocks at each new term. The table's pages also take half of the link from a reader behind the post, which [now breaks `admission` there](bugs/new-post-overruns-a-slow-cut.md).

A report that may have an earlier try in the gap waits for 2 s if it is urgent and 30 s if not, and then goes marked. A routine value under a key that holds no stamp waits for the gap. In a run with a gap of over a minute, forgotten retries of those had replaced later positions.
Such a retry is heard as waiting until its first try has come. In that run it took over the checker's minute, which [broke `heard`](bugs/retry-waits-for-a-posts-gap.md).

## A witness with a gap

That was not built. A receipt from the live run alone would be true of every update that it accepts, and [a trial that waits for one](bugs/post-waits-for-a-second-witness-to-catch-up.md) passes without the rule, on 6 seeds of 6. But a receipt is a vote, and a node with an old disk is to catch up before it votes.
