# After faults, a cell with poor group frames holds back the site
- State: open
- Kind: promise
- Case: none
- Found by: the campaign, in four of 4,750 new seeds
- Test: `test/open/links/poor-cell-recovers-slowly.py`

Nothing is lost in any of them.

| the seed ends in | group frames | what happens |
| --- | --- | --- |
| 704274 | None arrive | Five tablets lack 3,500 packets behind one way in. Each gains about 50 a second, of a cut of 80. The post waits for them, so the site gets a tenth of its cut after the minute. |
| 694082 | Twenty times as dear | The same for nine tablets that lack 1,900. |
| 693978 | Held for 300 ms, and one tablet is deaf | The site gets 40% of its cut. |
| 694458 | Held for 300 ms, with 30% missed | A tablet relies on the air for its history, gains 8 packets a second, and takes 66 s for 568. |

Two causes are mended: [a post that believed nothing arrived](post-in-a-crowd-stalls-for-good.md), and [a crowd that counted on air which nobody would free](crowd-counts-on-air-that-nobody-frees.md).

What is left is in the fetching. In 704274 the post all but stops from 36 s on, and each tablet still gains only 45 a second of 80. In 694082 each gains 25 of 40. No pace can clear those backlogs in time.

**A trace of 704274.** The new post is in the cell, and accepts nothing until it has the history. That takes until 88 s, at about 43 a second, all through one link whose allowance moves between 32 and 64.
Copies of history take only idle air, even with no stream to give way to. Without that rule they come at 58 a second, and are done at 79 s, which is still late. The trickle then starts from 5 a second, and takes over 30 s to reach 80.
So it needs both that and a quicker start, and neither was built.

**Two more causes are mended:** [the slow start](trickle-rises-slowly-on-an-empty-channel.md), and [a backlog that grew](crowds-backlog-grows-for-45-seconds.md). 704274 now passes on five seeds of six, and 694082 keeps `eventual` on four of four, though with little to spare.
It still breaks `admission` and `delay`. Its tablets gain 25 to 30 a second of 40 with the post all but stopped, and the post runs free whenever the crowd's one way in fades. 693978 fails on its own seed, when its cut falls by half at 88 s, and passes on four others.

**[The post no longer races ahead](post-races-ahead-of-a-crowd-that-is-cut-off.md)** while the crowd is cut off. Three of the trials now pass on their own seeds, though 694458 is not judged on `rate` or `delay`. 704274 and 693978 passed on three new seeds of three.

**What is left.** 693978 gets 84.9% on its own seed. 694082 fails on two of seeds 5 to 9, and breaks `admission` there too. On seed 8, which the script runs, the post all but stops in time, but the nine gain 30 a second each, of 40, and end 7 s late. Seed 5 has a p99 of 26 s, and is not traced.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
