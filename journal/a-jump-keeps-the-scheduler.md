# A jump keeps the scheduler

## The problem

One visit by a reader of the latest made a tablet jump, and handed its whole backlog to the fetcher for good. Its neighbours followed. The fetcher's packets are plain, so tablets at different links of a cut ordered the same ones. A crew with two ways in gained 60 to 64% of its flow, on 11 seeds of 11.

## The design

A reader's jump moves the live run, and not the scheduler (`backlog/refill.go`). The scheduler's first window stays on the backlog while a reader waits there, and its second brings the live run. A tablet with one link needs no mixtures, and leaves the gap to the fetcher as before. So does one whose current neighbour needs packets from between the two windows, which would otherwise wait for them. The wire is unchanged.

## What was tried

All are simulated.

| option | a crew with two ways in | a levee of 200 with dense orders |
| --- | --- | --- |
| As it was | 60 to 64% of its flow | 25 to 31% |
| Fill each block from both ends | 70% | |
| Limit early orders, and relaying that nobody asks for | | 20% |
| Never jump | | 83.5%, and a reader of the latest waits for the whole backlog |
| **Keep the scheduler** | 87 to 91% | 35 to 79%, which still misses `rate` |
| That, with the limits of the third row | | 80% |

With a reader of the latest that stays, a levee of 48 gains 73%, from 33%, on one seed.

[Having background parcels yield at the sender](lost/background-yields-at-the-sender.patch) was tried for scarce history. It broke two of the fetcher's tests.

## Wrong guesses

- That orders alone made the levee late.
- That giving up the gap for such a neighbour costs little. The other neighbours then find the links idle, and follow one by one. That took the levee from 74% back to 36%.
- That [the second window could go back for that neighbour](lost/second-window-goes-back.patch) instead. The levee gained 62%, but a site under churn broke `admission` and `delay`.
- That a jump may start the scheduler afresh. The symbols that it then gains again inflate the tablet's ceiling.
- That the change itself had cost a kept trial 12% of its rate. It had only moved the trial onto [another bug](bugs/skipped-history-takes-a-full-cut.md).

## What is left

[The levee](bugs/dense-orders-on-a-levee-are-late.md) still misses. Behind a crew's two links of 60, a reader of the latest that stays is over 130 s late, with or without this.
