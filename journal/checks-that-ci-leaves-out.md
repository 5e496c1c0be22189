# Which checks CI runs, and which it leaves out

## The problem

The recorded check and the restaged cases run real nodes, so their races differ each time. One failure by chance stops a change from landing, and teaches people to run CI until it passes.

## What was measured

| on 32 cores | restaged cases | recorded check |
| --- | --- | --- |
| A load of 50 to 500 | 820 of 820, after two races in their staging were mended | 92 of 92 |
| A load of 400 to 700 | 247 of 250 | 21 of 33 |

Most of the recorded check's failures were takeovers that stalls had caused, after which the site missed its deadline to be whole. Seven were one seed, whose post fell silent for up to 30 s while it recovered a branch. That is not traced.

## The choice

| Option | Why not, or why |
| --- | --- |
| All 41 restaged cases | Twenty clean rounds only show that a round fails under 14% of the time. Three cases also need loop devices, which a runner may lack. |
| Sixteen trials of the recorded check | Each trial adds its chance of a stall. |
| **Two trials of it, and the unit tests of its judgements** | Chosen. One trial has promotions, and the other power cuts. The rest is run by hand before a release. |

## Fresh campaign seeds

CI runs the same 300 seeds each time, and new ones still find bugs. Of 1,000 from 8100000, on builds from 51d6fc07 on, nine broke a promise. Six were wrong answers or stops of the product, one was the simulator's mistake, and two were slow.
Of about 250 more from 8200000, on 3bb71157, two broke one. So a run of 10,000 would be expected to find dozens.
