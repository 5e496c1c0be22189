# Long rings of slow, lossy links miss `rate` or `delay`
- State: open
- Kind: promise
- Case: K27, K31
- Found by: the campaign
- Test: `test/open/links/lossy-ring-misses-its-rate.py`

No mend was aimed at these sites. The mends to the links moved them by little more than chance does. Each figure is from one run.

| site | before | after |
| --- | --- | --- |
| Two rings of 40 packets/s with 20% loss, flat out | 84% and 82% of the cut | 84% and 81% |
| The same at 80% of the cut, p99 | 4.8 and 4.9 s | 4.8 and 5.05 s |
| One of them with photos and reboots, p99 | 5.5 s | 5.5 s |
| A ring, chords and three ways, with losses in runs and a rising and falling load | 36%, 77% and 83% | 51%, 79% and 82% |
| Far bridges with storms, p99 | 6.3 s | 5.9 s |
| A ladder whose cut falls to 40, p99 | 6.5 s | 5.003 s |

On the ring with losses in runs, the pace settles at 29 to 32 for minutes. That is what one side of the ring carries, of a cut of 64. The lag stays at 2 to 3 s, and an untested guess is that the window is never roomy
enough for the search to plan for the far side. A block takes 2 s at that pace, and the travel time is only 0.5 s, so nothing shows that the promise cannot be kept. Start with `cut.search` and `cut.hold`.
